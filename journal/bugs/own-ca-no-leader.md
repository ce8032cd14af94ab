# With certificates from the operator's own CA, no coordinator could lead

**Found by** a model that checked recorded requests against the promises (`record-2`).

**How it showed.** With certificates that named only their host, as the manual asks, the elected coordinator never started a term.

**Cause.** The leader's own ZooKeeper session goes to 127.0.0.1. Netty 4.2 verifies host names by default, whatever ZooKeeper's setting says. Certificates from `init` name loopback, which hid it.

**Fix.** That session gets a JDK context through ZooKeeper's supplier setting, for which ZooKeeper's own setting applies. Netty's system property would have affected every client in the process.

**Cost.** None.

**Tests.** `MemberTlsTest`.

# A connection without a certificate blocked elections

**Found by** a model testing access control (`access-4`).

**How it showed.** One connection to the election port sent a byte every half second. Two healthy coordinators elected no leader until it closed.

**Cause.** Without SASL, ZooKeeper 3.9 runs the TLS handshake and reads the first message on its only accepting thread. Its timeout applies to each read.

**Fix.** `GuardedQuorumPeer` gives each new election connection a virtual thread, and closes the oldest beyond 128. A deadline alone would not do, because
a caller can reconnect. The replication port had a related fault, one platform thread for each connection without a limit, and has the same rule.

**Cost.** The coordinator overrides four methods of ZooKeeper's server classes, which an upgrade of ZooKeeper may change.

**Tests.** `MemberConnectionsTest`.

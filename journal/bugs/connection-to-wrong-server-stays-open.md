# A client stayed connected to the wrong server

**Found by.** A model testing the client (`client11-1`).

**Symptom.** Two servers with host names restarted with each other's IP addresses. A running client sent all lookups of its zone to another zone, and failed them once that zone was down.

**Cause.** The client reconnected to its cached IP addresses. The wildcard certificate matched, and nothing compared the handshake's server id with the routing, so the name was never resolved again.

**Fix.** `Endpoint` closes such a connection five seconds after it was opened. Refusing the handshake would strand a client whose routing is outdated and whose only sources have new ids or addresses.

**Cost.** One handshake every five seconds for each such connection. The zone returns up to about six seconds after the cached address expires.

**Test.** `ServerIdMismatchTest`.

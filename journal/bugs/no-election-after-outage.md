# Two healthy coordinators elected no leader after a network outage

**Found by** a model that checked recorded histories (`history-4`).

**How it showed.** A follower was cut off for 62 s, and the leader was killed 5 s after the network returned. The election took 46 s.

**Cause.** Votes queued on the old election connection, whose TCP retransmission timer had backed off. ZooKeeper has no write timeout there.

**Fix.** A member that is looking for a leader closes its election connections every 5 s, and ZooKeeper reopens them with the next vote.
`TCP_USER_TIMEOUT` is not available on JDK sockets, and restarting the member would repeat the start gate.

**Result.** The same case elected a leader in 1.4 s.

**Cost.** Two TLS handshakes every 5 s for a member without a leader.

**Tests.** `MemberConnectionsTest`.

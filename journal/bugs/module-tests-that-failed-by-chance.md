# Module tests that could fail by chance

**Found by** a model that read the tests, and repeated them on three busy cores while 20 to 30% of their threads, chosen again every 50 to 800 ms, had the policy `SCHED_IDLE`.

| Test | Cause | Fix | Evidence |
|---|---|---|---|
| `DatagramLookupTest`, `WarmUpTest`, `DatagramCheckTest` | A server on port 0 got a free TCP port, and fell back to TCP if another socket had that UDP port. A real server's warm-up then skipped the datagram path | The server takes another port, up to 20 times. Tests that need the port in advance, also `SlowDiskTest`, use `PortReservation` | With 2,800 ephemeral UDP ports in use, 3 of 60 cases failed before and 0 of 186 after |
| `MemberTlsTest` | The session sent its credentials right behind the connect request. With TLS, ZooKeeper's reply to them could overtake its reply to that request, and the client failed to parse it. A real leader logged `CONNECTIONLOSS` and started its term again | The session waits for the reply to a `sync` first | 11 of 283 terms failed to start before and 0 of 811 after. The order of the replies is inferred from the client's `EOFException` before it had a session id |
| `LateLookupsTest` | The fake coordinator's slack was half of the *remaining* time, so a correct server aimed ever closer to the deadline | The slack is constant, like a real leader's. The deadline and the file are unchanged | The download ended 0.3 to 0.5 s before its deadline of 10 s, and now ends 2.0 to 2.4 s before it |
| `FailoverTest.hedgesWithinZoneAndEjectsUnresponsiveServer` | It allowed no lookup in another zone, but a pause of 100 ms justifies a hedge to it | Such a lookup is allowed only in a call that lasted a whole hedge delay for each local server that it asked. Without a pause, that is none | 4 of 11 runs failed before and 0 of 18 after |
| `VersionLifecycleTest.largeBuildDownloadsOnlyInItsTurnAndSmallBuildIgnoresTurns` | It took the expected resume offset from a report that could lag one chunk behind | It waits until the report equals the written bytes | 1 failure before, and 0 of 19 after |
| The client's model tests | A scheduled reconnect read `System.nanoTime`, so the machine's uptime became a connection's simulated start time | `ConnectionPool` has a clock | Found by reading. Afterwards, two JVMs gave identical latencies and counts in 518 load phases of eight classes |

The first two have no test of their own: one would have to take a large part of the machine's UDP ports, and the other to pause a thread inside ZooKeeper.

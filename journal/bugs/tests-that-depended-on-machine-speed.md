# Five tests depended on the machine's speed or on luck

**Found by** CI on an overloaded machine (the first two), and by a model that read the tests (the others). The failures were not reproduced, so each cause comes from reading.

| Test | Cause | Fix |
|---|---|---|
| `LeaderCrashTest` | Its wait for a full quorum used the probes of `status`, which report a reply that takes a second as unreachable, and needed three fast ones at once | The wait asks each coordinator with a timeout of 30 s. Its limit of two minutes is unchanged |
| `RefreshFailureTest` | A script that starts up to nine JVMs had the five minutes of one command | None. A limit of ten minutes was undone, because a review found it less strict. The three runs together take about three minutes in CI |
| `IsolatedServerTest` | Two real downloads had to fit a deadline of 15 s, and missing it correctly fails a swap | The first build, which is only setup, is staged. Staging the second was undone, because a review found it less strict |
| `FailoverTest.stopsFailingOverWhenEveryServerAnswersLate` | It allowed four hedges under real 5 ms timers, but a real pause justifies a hedge | `FailoverDelayTest` has the same delays and lookups on the queueing model's clock, and allows none |
| `StandaloneCluster` | It probed random ports and bound them later, so another test could take them | `PortReservation`, like the other clusters |

The old `FailoverTest` case also passed with a fixed failover delay, because the retry budget alone keeps the hedges within four. The new one fails with that change.

Under load, `PythonAndGoExamplesTest.chainedReadRestartsAfterFlip` held an example's request for two builds and a publish, beyond the example's own timeout of 30 s. It now builds first.

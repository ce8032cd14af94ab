# After a shared slow start, a swap waited for its slowest server

**Found by** a model reviewing the [second window for a slow start](../straggler-threshold.md#a-slow-start-that-many-servers-share). It was not run on real processes.

**Cause.** A server that finished during its second window kept the rate of its first one, zero, because only a straggler's rate was discarded.
Such servers made the zone's median zero, so no slow server was a straggler. The tail balancer also predicted that they would never finish a partition, and gave them none.

**Fix.** A rate of zero is discarded when the server becomes idle.

| 75 simulated servers: 74 stall for 12 s and then need 2 s, and one needs 400 s | The swap takes |
|---|---|
| Without the second window | 24 s |
| With it | 398 s |
| With the fix | 18 s |

**Limits of the second window**, by reading. Only servers whose first windows end in the same round of the leader are counted together. Servers that got their work at different times, or in different transfer turns, can still all be stragglers after one window.

**Test.** `DownloadTailSimulationTest.serversThatFinishSoonAfterASlowStartTakeOverFromASlowServer`.

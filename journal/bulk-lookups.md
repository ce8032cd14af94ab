# Large values and very large batches beside small lookups

**Problem.** With 64 readers of 16 MiB values, 989 of 1,227 calls failed on six cores. Beside four readers of 10,000-key batches, the client's I/O thread was saturated.

## Large values

The readers keep 1 GiB outstanding, so a 1 s timeout needs over 1.07 GB/s. A profile showed neither the client nor a server short of CPU at that rate.
A value waited for its own zone however long that took, and was then requested however near its deadline was.

| Option | Outcome |
|---|---|
| Treat the repeated lookup as a call that has not started | Not built. After one timeout, every call that waits 100 ms would be shed, though most could finish |
| Leave the zone after a quarter of the timeout, as batches do | 72% of the values crossed zones while the client was the bottleneck |
| **Leave it after half, fail a call that has less than two round trips left, and let the window shrink to 2** | Chosen. In `BulkLookupTest`, twice a zone's capacity gives no error, and two or three times the cluster's gives over 90% goodput |

## Batches

Once a batch had run for 100 ms, its window aimed for a round trip of 125 ms and grew to thousands of keys. Small replies queued behind theirs.
Each of those keys was also checked for a hedge every millisecond or two, which took 44% of the I/O thread's samples.

| Option | Outcome, in single runs on eight shared cores with one server per zone |
|---|---|
| Always aim for 0.5 ms | The p99 of small keys fell from 10.0 to 4.3 ms, and batch throughput from 106 to 71 MB/s |
| Aim for it during half of the timeout | In the model, 60% of the batches failed with a 30 ms round trip and jitter |
| **Aim for it while the window would finish the batch in a third of its remaining time** | Chosen. 4.6 ms and 87 MB/s, with the two changes below |

A key that waits behind its own client's keys is now checked less often. The server also copies a small value that spans two blocks into the shared reply, which saves a socket write.
Neither change was measured by itself.

## Result

Three alternating runs of `run-scenario bulk echo_steps= -- bulk_readers=large:64:1 -- bulk_readers=kilobyte:4:10000` on a dedicated 32-core virtual machine. No small lookup failed.

| Readers | Measure | `7ab0415a` | `9d6fe0f3` |
|---|---|---|---|
| 64 of 16 MiB | Failed calls, with the warm-up | 44%; 25%; 33% | 8.8%; 10.6%; 7.1% |
| | MB/s | 1,092; 1,436; 1,583 | 2,198; 1,744; 1,756 |
| | Small keys, p90 / p99 in ms | 1.12 / 3.50; 1.05 / 2.90; 0.96 / 3.25 | 1.31 / 3.74; 0.84 / 3.09; 1.54 / 4.22 |
| 4 of 10,000 keys | MB/s, with no failure | 145; 147; 138 | 173; 166; 177 |
| | Small keys, p90 / p99 in ms | 1.22 / 3.68; 0.97 / 3.33; 1.26 / 3.54 | 0.81 / 2.51; 0.78 / 2.40; 0.77 / 2.82 |
| | Cross-zone keys | 6.9%; 3.7%; 3.7% | 11.3%; 9.7%; 9.6% |

Small keys were in limits on this machine before the change too. On eight shared cores they are not, before or after, because closed-loop readers occupy the cores.

**Large calls still fail.** The emulated link between zones was saturated in these runs. It is not the only cause, since 4 to 29% failed in three runs without it on the shared machine.
One server has a real disk and three of the eight values, so the readers probably collect there, and half of the timeout is then too short for a detour. That was not isolated.

One batch that times out, for example on servers that have just started, begins five seconds of shedding. Two such runs lost 78 and 71 batches.

# The last measurements and checks of 0.5.0

Each comparison alternated e95a4f1a (0.4.0) and the named commit three times, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Both used the newer load generator. No answer was wrong.

## Nine servers and 2,001 clients (6ac1fa89)
The command is in [performance.md](../docs/reference/performance.md#one-quiet-machine). Latencies are the p99 of the worst zone and 10 s, in ms, and failures include the warm-up.

| Swap | Release | Highest steal time, % | Steady | Swap | Server killed | Failed | Swap's seconds |
|---|---|---|---|---|---|---|---|
| Full | 0.4.0 | 25, 17, 0 | 422, 158, 7.1 | 680, 852, 200 | 403, 481, 119 | 91,809; 8,004; 1 | 21, 21, 18 |
| | 0.5.0 | 31, 11, 0 | 29, 5.3, 4.1 | 115, 20, 25 | 25, 104, 27 | 0; 0; 0 | 30, 28, 29 |
| Patched, client cache off | 0.4.0 | 10, 5, 0 | 362, 7.8, 4.1 | 618, 733, 293 | 244, 233, 274 | 98,626; 4,486; 336 | 20, 16, 14 |
| | 0.5.0 | 3, 0, 0 | 6.4, 3.7, 3.0 | 22, 16, 105 | 42, 37, 24 | 0; 0; 0 | 17, 20, 20 |

**No lookup failed, and the swap's p99 is lower in every pair, but 5 ms is missed in every swap and kill.** Five of the six swaps took longer, by 23 to 61%. The [causes of the peaks](swap-tail-causes.md) were not examined again.

## Peers (070c969d)
`compare-peers` with `DISK_KEYS=10000000 ROUNDS=1 DURATION=3s`, each server pinned to one core and the generator to eight others. 0.4.0 used TLS, and 0.5.0 datagrams.

| Thousands of lookups/s | 0.4.0 | Its ratio to the peer in the same run | 0.5.0 | Its ratio |
|---|---|---|---|---|
| Cached, saturated (Valkey) | 68, 67, 66 | 0.95, 0.88, 0.92 | 82, 69, 74 | 1.11, 0.89, 1.12 |
| Cached, within a p99 of 5 ms | 38, 58, 59 | 0.70, 1.24, 1.38 | 67, 60, 68 | 1.24, 1.05, 1.39 |
| From disk, saturated (Kvrocks) | 37, 22, 38 | 1.27, 0.70, 1.20 | 50, 63, 60 | 1.57, 1.73, 1.79 |
| From disk, within a p99 of 5 ms | 32, 29, 29 | 0.87, 0.89, 1.09 | 39, 37, 40 | 1.07, 1.26, 1.33 |

**Twice the peers is missed in every run.** The ratios above 2 in [earlier runs](lookup-roofline.md#peers) came from a busy machine, where Kvrocks was slower, and are withdrawn.
At 1,500 lookups/s both peers use less CPU time: Valkey 40 to 56 us against 71 to 76, and Kvrocks 78 to 92 against 98 to 115. The obstacles are [the same](lookup-roofline.md#what-this-says).

## One server during a swap of 20 GB (25cd3e10)
The command is that of [transfer pacing](transfer-pacing.md#a-swap-of-20-gb-ac3abab5). No lookup failed.

| The p99 of the worst 10 s, in ms | Steady | Swap | Added | MB/s |
|---|---|---|---|---|
| 0.4.0 | 1.00, 1.19, 0.86 | 1.70, 7.14, 1.62 | 0.71, 5.94, 0.76 | 100, 84, 100 |
| 0.5.0 | 1.14, 2.19, 1.30 | 2.08, 3.12, 2.82 | 0.94, 0.93, 1.51 | 100, 99, 99 |

**0.2 ms is missed, and on one unsaturated server 0.5.0 is no better than 0.4.0.** The hypervisor withheld CPU time in the second pair, and the other two pairs favor 0.4.0.
The measure compares the worst of 21 windows with the worst of 3, so noise alone adds to it. The earlier single run, with 0.43 ms, was better than all three.

## Large batches (e85038e0)
A model reading the tests found that [batches cost more than in 0.4.0](ci-stages.md#chance-failures) under the C1 compiler. This is the scenario `bulk` with `tls=true` and ordinary JVMs, for 10 s each.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| One reader of 10,000 values of 1 KiB, in MB/s | 111, 117, 117 | 103, 110, 99 |
| 200,000 keys/s in batches of 5,000: p50, in ms | 33, 31, 33 | 36, 62, 58 |
| The same: p99 | 293, 303, 287 | 258, 319, 319 |
| The same: failed calls, with the warm-up | 14, 15, 6 | 0, 7, 8 |

**This is a regression**, of 6 to 15% in throughput and up to twice the median. A datagram holds few keys and is sealed by itself, where TCP fills records of 16 KiB; that is the likely cause, and it was not isolated.
Sending large batches over TCP would bring back the mesh of connections for such callers, and was not tried. It is a known issue.

## Checks
| Check | Commit | Result |
|---|---|---|
| `bin/promise-check` on the installed tarball, with the upgrades from 0.4.0 | 6ac1fa89 | 147 of 147 passed |
| [The independent check](promise-check-0.5.0.md) | e85038e0, and three of its seven scenarios on 6ac1fa89 | No violation. In the second run, beside other tests, 117 lookups failed while its recorders started |
| [The testers' reproductions](reproductions.md), six at a time | 6ac1fa89 | 120 of 123 passed. `followup-k14` and `operator-k9` are documented, and the client cache answers `clients-10` |
| [100,000 new seeds](simulation.md) | 3e10c055 | No violation of P1 to P4 |
| The integration tests, in random order on 11 cores | Three commits | 269 tests each, and none failed |

A model that wrote none of the last changes reviewed them. It rejected the reserved cores of one scenario, which were reverted, and found a weakened assertion in `FailoverTest`, which is restored.
It also found that the new check of Delta commits refused a valid MERGE of delta-rs, which is fixed. It accepted the other changed tests and both corrections of the simulation.

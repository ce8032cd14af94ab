# What the correctness fixes cost in speed

Commit c4ee37b1 against release 0.3.0 (92bf9f96), three alternating runs each on an otherwise idle 32-core AMD EPYC virtual machine.
The cluster was `local start --zones 1 --coordinators 1`. Figures are medians with ranges. No lookup failed.

| Measure | 0.3.0 | c4ee37b1 |
|---|---|---|
| `build` of 20 million rows of CSV, s | 4.50 (4.17 to 4.60) | 4.34 (4.20 to 4.40) |
| `publish --urgent --wait` of that build, s | 2.78 (2.69 to 2.96) | 2.71 (2.70 to 2.81) |
| Java client at 20,000/s, p50, ms | 0.237 (0.203 to 0.238) | 0.225 (0.216 to 0.259) |
| The same, p99 | 1.58 (1.54 to 1.68) | 1.36 (1.32 to 1.92) |
| Gateway, Redis protocol, p50 | 0.385 (0.363 to 0.405) | 0.337 (0.329 to 0.383) |
| The same, p99 | 2.38 (2.35 to 2.58) | 2.59 (2.16 to 2.61) |
| Gateway, HTTP, p50 | 0.379 (0.343 to 0.385) | 0.383 (0.319 to 0.421) |
| The same, p99 | 2.30 (1.88 to 2.82) | 2.48 (1.74 to 3.04) |
| Redis protocol, closed loop, answers checked in one run, millions | 1.26 (0.99 to 1.30) | 1.29 (1.09 to 1.45) |

Lookups are `bench load --keys 100000 --clients-per-zone 8 --rate 20000`, for 4 s after 4 s of warm-up. The closed loop has 50 clients and 800 lookups in flight, for 4 s after 2 s.

The ranges overlap in every row. On fcefa828, the publish had taken about 0.2 s longer in each pair of runs, and the closed loop had answered 2 to 12% fewer lookups; neither repeated.
The runs are short and the data fits in memory. Spark builds, Parquet input and large values were not timed.

Commit c99df932 adds the canary's new sample and the servers' ledger. It was timed in the same way, without the gateway:

| Measure | 0.3.0 | c99df932 |
|---|---|---|
| `build`, s | 3.39 (3.19 to 5.18) | 3.23 (3.21 to 4.18) |
| `publish`, s | 2.36 (2.22 to 2.59) | 2.61 (2.16 to 2.97) |
| Java client, p50, ms | 0.217 (0.214 to 0.228) | 0.222 (0.216 to 0.236) |
| The same, p99 | 1.28 (1.15 to 1.66) | 1.34 (1.27 to 1.38) |
| Ten seconds with a swap and `--soak-time 8s`, p90 | 0.515 (0.483 to 0.595) | 0.663 (0.643 to 0.675) |
| The same, p99 | 1.98 (1.82 to 2.13) | 2.62 (2.46 to 2.72) |

Only the ranges during the swap do not overlap. The runs do not show which fix causes that.
On f4fa34fc, which ranks the sample by lookup, they were 0.739 (0.707 to 0.919) against 0.579 (0.567 to 0.635) at p90, and 2.72 (2.53 to 3.10) against 2.26 (2.06 to 2.34) at p99. Without a swap, the ranges overlapped.

On 6b86b41f, 600 clients behind a link with 50% spare capacity recovered from a one-second dip in three of three runs. No lookup failed from 5 s after the dip.
Before that, 0, 7 and 11 of about 75,000 failed, against 3, 4 and 8 with 0.3.0.

Commit 644baf8f was timed in the same way. The lookups are `bench swap --keys 100000 --clients-per-zone 8 --rate 20000`, in windows of 4 s. No lookup failed.

| Measure | 0.3.0 | 644baf8f |
|---|---|---|
| `build`, s | 3.45 (3.23 to 5.39) | 3.64 (3.40 to 4.45) |
| `publish`, s | 2.21 (2.17 to 2.66) | 2.37 (2.32 to 2.76) |
| Before the swap, p90, ms | 0.393 (0.383 to 0.403) | 0.419 (0.399 to 0.421) |
| The same, p99 | 1.14 (1.12 to 1.30) | 1.37 (1.27 to 1.66) |
| Worst window of the swap, p90 | 0.555 (0.523 to 0.571) | 0.747 (0.703 to 0.767) |
| The same, p99 | 2.04 (2.02 to 2.48) | 2.61 (2.35 to 2.64) |

Only the ranges of p90 during the swap do not overlap, but the publish and the lookups were slower in each pair of runs. Spark, Parquet and the gateway were not timed.

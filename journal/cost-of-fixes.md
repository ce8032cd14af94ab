# What the correctness fixes cost in speed

Commit fcefa828 against release 0.3.0 (92bf9f96), three alternating runs each on an otherwise idle 32-core AMD EPYC virtual machine.
The cluster was `local start --zones 1 --coordinators 1`. Figures are medians with ranges. No lookup failed.

| Measure | 0.3.0 | fcefa828 |
|---|---|---|
| `build` of 20 million rows of CSV, s | 4.04 (3.85 to 5.30) | 4.22 (3.89 to 5.19) |
| `publish --urgent --wait` of that build, s | 2.71 (2.61 to 2.98) | 2.92 (2.89 to 3.16) |
| Java client at 20,000/s, p50, ms | 0.229 (0.220 to 0.261) | 0.251 (0.235 to 0.255) |
| The same, p99 | 1.28 (1.17 to 1.37) | 1.33 (1.26 to 1.56) |
| Gateway, Redis protocol, p50 | 0.401 (0.357 to 0.449) | 0.421 (0.405 to 0.485) |
| The same, p99 | 2.69 (1.94 to 3.02) | 2.38 (2.30 to 3.07) |
| Gateway, HTTP, p50 | 0.413 (0.371 to 0.439) | 0.413 (0.389 to 0.433) |
| The same, p99 | 2.10 (1.95 to 3.62) | 2.19 (1.88 to 2.50) |
| Redis protocol, closed loop, answers checked in one run, millions | 1.33 (1.27 to 1.62) | 1.25 (1.11 to 1.59) |

Lookups are `bench load --keys 100000 --clients-per-zone 8 --rate 20000`, for 4 s after 4 s of warm-up. The closed loop has 50 clients and 800 lookups in flight, for 4 s after 2 s.

The publish took about 0.2 s longer in each pair of runs, and the closed loop answered 2 to 12% fewer lookups in each. The other differences are within the ranges.
The runs are short and the data fits in memory. Spark builds and large values were not timed.

On 6b86b41f, 600 clients behind a link with 50% spare capacity recovered from a one-second dip in three of three runs. No lookup failed from 5 s after the dip.
Before that, 0, 7 and 11 of about 75,000 failed, against 3, 4 and 8 with 0.3.0.

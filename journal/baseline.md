# The baseline

Later versions are measured against commit `b06cec4`, tagged `baseline`, with:

```
bin/flipstore bench swap --keys 50000000 --rate 20000
```

It is the first commit on which `bin/test` was seen to pass in a fresh clone. The modules were written in parallel, so it already holds
the tuning in read-path.md, and the comparison in docs/performance.md at `f90c066` shows no gain since. It also holds most of the defects in
promise-check.md: use it only for timing.

Commit `f6f0fa8` had worst swap windows of 6.5, 6.0 and 8.8 ms at p99, against the baseline's 7.6, 6.0 and 7.4. Commit `03a8ae4`, with slower
deletion and the client's failover window, had 38, 8.7 and 14 against 9.5, 9.3 and 9.0. So the deletion change did not improve this benchmark,
and a regression is not ruled out.

Three runs cannot settle that, so a smaller form of the benchmark (docs/performance.md at `1235179`) ran on many 8-core machines, in rotating order.
Each cell is the median of the worst swap window's p99 in ms, the number of runs, and the runs above 9 ms.

| Series | Baseline | Later commit | Third variant |
|---|---|---|---|
| 1 | 5.1, 17 runs, none | `ed823ae`: 5.3, 18 runs, 11.1 and 11.8 | `f90c066`: 5.1, 18 runs, none |
| 2 | 4.8, 15 runs, none | `332a470`: 4.5, 18 runs, 10.3 | |
| 3 | 4.3, 18 runs, none | `12bd0a7`: 4.2, 18 runs, 14.8 and 69.6 | |
| 4 | 4.4, 47 runs, none | `fba96e2`: 4.1, 48 runs, 12.8 and 18.9 | The same with the old deletion pace: 4.4, 48 runs, 10.0 and 10.6 |
| 5 | 3.9, 18 runs, none | `95c4458`: 3.8, 18 runs, none | |

The typical run has not regressed. The outliers are lopsided, though I chose the threshold after seeing them. Wrong guess: the slower deletion,
since series 4 has as many without it. Most of the nine also transferred slowly, and three were above 7 ms before any swap, which suggests slow periods of the
machines; that does not explain why the baseline met none. Four baseline runs failed to start on a busy port, and one had not ended when its series did.

**The cause is steal time.** The outliers also had a high p50 and a late load generator, in steady windows too. So three more series recorded `/proc/stat`.
In 127 runs each, the baseline exceeded 9 ms six times and the later commits ten times. Fifteen of these sixteen runs lost over 20% of their CPU time to the hypervisor in some
10 s; the other was the baseline's. At equal steal time below that, the later commits are no slower (docs/performance.md at `a0d2510`). They met over 20% more often, in 20 runs against 12, and had a higher median there.
Whether they attract steal time was not tested; their median steal time is no higher.

An earlier commit (`e13a10d`) ran the same command beside other builds, at a load average near 50. It gave no wrong answer, but 2,876 of
3.6 million lookups timed out. On an idle machine (`ccb863a`) none did, and the worst swap window had a p99 of 6.3 ms.

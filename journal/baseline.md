# The baseline

Later versions are measured against commit `b06cec4`, tagged `baseline`, with:

```
bin/flipstore bench swap --keys 50000000 --rate 20000
```

It is the first commit on which `bin/test` was seen to pass in a fresh clone. The modules were written in parallel, so it already holds
the tuning in read-path.md, and the comparison in docs/performance.md shows no gain since. It also holds most of the defects in
promise-check.md: use it only for timing.

Commit `f6f0fa8` had worst swap windows of 6.5, 6.0 and 8.8 ms at p99, against the baseline's 7.6, 6.0 and 7.4. Commit `03a8ae4`, with slower
deletion and the client's failover window, had 38, 8.7 and 14 against 9.5, 9.3 and 9.0. So the deletion change did not improve this benchmark,
and a regression is not ruled out. The next step is to time `f90c066` against `03a8ae4`, then with only the client exchanged.

An earlier commit (`e13a10d`) ran the same command beside other builds, at a load average near 50. It gave no wrong answer, but 2,876 of
3.6 million lookups timed out. On an idle machine (`ccb863a`) none did, and the worst swap window had a p99 of 6.3 ms.

# The estimate of a swap's remaining time

**Problem.** After a paused server resumed, `status` said 7 s with 51 s left. The estimate used the straggler detector's rate, which is discarded when a server times out.
It then fell back to the rate that the server reports for admission, which is at least 160 MB/s by default.

| Option | Result |
|---|---|
| The straggler detector's rate, else the reported one | 6.7 s with 54.6 s left, in `StatusScenarioTest` |
| Keep the straggler detector's last rate | Not built: its last window contains the start of the pause |
| A moving average over pairs of consecutive heartbeats, else the median of the other servers | Chosen. Within 20% in each of 20 samples of the same test |

The two rates answer different questions. The straggler detector must count time without progress, and the estimate must not count a pause that has ended.

On three real servers limited to 1 MB/s, the estimates after a 15 s pause were 23, 17 and 7 s with 28, 20 and 10 s left. That limit is also the reported rate, so this run
does not separate the two options. The estimate omits cache warming, and the 3 s of soak time until that has started.

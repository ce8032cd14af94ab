# What a swap adds to the latency tail

**Problem.** A swap added 0.3 to 0.6 ms to the p99, and its first window was always the worst.

A temporary build recorded the time and latency of every lookup. Each lookup over 0.7 ms was attributed to the scheduler or block event
from `perf` that overlapped it most, and compared with the JVM logs. These are single runs on eight pinned cores of a shared 32-core
virtual machine: 25,000 uncached lookups/s, 1.5 GB at 100 MB/s, and windows of 5 s. The tracing tools are not in the repository.

| Cause | Evidence; shares are of the 9,400 slow lookups in a trace of 30 s | Change |
|---|---|---|
| Event loops wait in the run queue behind compiler, transfer and heartbeat threads | 13%. Waits reached 2.9 ms while the server's cores were 72% idle | The loops lower their nice value by 10 where that is permitted |
| The load process waits behind its own compiler threads | 18%. Its JVM deoptimized 26 times in 6 ms as the swap began. Each measurement starts a new JVM | None |
| Reads wait behind writes | 13%. A write of 128 KiB took 0.2 ms on average, and up to 2.7 ms | None |
| Reads wait behind discards | 9%. Deletion ran at 500 MB/s, and discards occupied the disk for 0.9 of its 3 s | A freed byte costs as much budget as a written one |
| Event loops commit ZGC heap pages | In the next run, CPU samples of stalls of 1.3 to 2.5 ms were in `fallocate` under `ZPageAllocator` | A pre-touched initial heap of 256 MB, and no uncommit |

The server's first swap also loaded 91 classes and logged 228 compilations in its first second.

| Run | Load average after it | Steady p99, ms | Swap p99; p99.9 |
|---|---|---|---|
| Unchanged | 108, read before it | 0.54 | 1.14; 4.29 |
| Loops at nice -10 by `renice`, and the load process started with `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=19` | 1 | 0.34 | 0.49; 3.42 |

The machine's load differed, so these runs do not show the gain of the priorities. No change was measured by itself.

With all three changes, `cached-flip` had a p99 of 0.73 and 0.19 ms in its steady windows, and 1.07, 0.26, 0.19 and 0.19 during the swap.
Other processes shared its cores. One second at the start of the swap had 2.62 ms. In it the server loaded 99 classes and logged 363
compilations, the load process deoptimized 31 times, and the cache loaders started.

| Other experiment | Result |
|---|---|
| Block reuse (fio, 200 MiB/s) | The median write took 198 in place of 225 µs at 128 KiB, and 433 in place of 562 at 512 KiB. Not built |
| Wrong guess: the virtual machine's free page reporting stalls the disk when a JVM exits | After 1 GiB was freed, no read took over 1.1 ms |

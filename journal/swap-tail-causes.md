# What a swap adds to the latency tail

**Problem.** A swap added 0.3 to 0.6 ms to the p99, and its first window was always the worst.

A temporary build recorded the time and latency of every lookup. Each lookup over 0.7 ms was attributed to the scheduler or block event
from `perf` that overlapped it most, and compared with the JVM logs. These are single runs on eight pinned cores of a shared 32-core
virtual machine: 25,000 uncached lookups/s, 1.5 GB at 100 MB/s, and windows of 5 s. The tracing tools are not in the repository.

| Cause | Evidence; shares are of the 9,400 slow lookups in a trace of 30 s | Change tried |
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

The machine's load differed, so these runs do not show the gain of the priorities. The next section decides each change.

With all three changes, `cached-flip` had a p99 of 0.73 and 0.19 ms in its steady windows, and 1.07, 0.26, 0.19 and 0.19 during the swap.
Other processes shared its cores. One second at the start of the swap had 2.62 ms. In it the server loaded 99 classes and logged 363
compilations, the load process deoptimized 31 times, and the cache loaders started.

| Other experiment | Result |
|---|---|
| Block reuse (fio, 200 MiB/s) | The median write took 198 in place of 225 µs at 128 KiB, and 433 in place of 562 at 512 KiB. Not built |
| Wrong guess: the virtual machine's free page reporting stalls the disk when a JVM exits | After 1 GiB was freed, no read took over 1.1 ms |

## Which changes were kept

The experiments in this table ran on four cores of a loaded machine, with swaps of 1 GB.

| Change | Result by itself | Kept |
|---|---|---|
| Loops at nice -10, on a saturated core | Three alternating runs. The swap p99 was 14, 13 and 10 ms in place of 22, 36 and 26. The download ran at 93, 125 and 144 MB/s in place of 275, 187 and 250 | Yes (6792d71e) |
| The same on two cores that were not saturated | A temporary script changed the nice value every second, in random order. The median p99 of a second was 3.33 against 3.60 ms at 25,000 lookups/s, and 3.33 against 4.42 at 12,500. The priority won 87 of 150 pairs, which is weak evidence | |
| `-Xms256m -XX:+AlwaysPreTouch -XX:-ZUncommit` | Without these options, the heap grew once in eight swaps, from 156 to 178 MB. A server with large indexes outgrows 256 MB anyway, and the launcher had to parse `-Xmx` | No |
| Deletion at the rate of writes, by removing `FileDeletion.COST_DIVISOR` | It doubled the time of a deletion. In the alternating series below, no deletion window was the worst of its swap at either rate | No |

The saturated runs were `run-scenario swap keys=20000000 concurrency=400 warm_up=15 window=5 'steps=wait:5 swap' server_cores=1 load_cores=2 publish_options=--urgent`,
with `renice` on the threads `lookup-*`. Their bucket shared one core with the coordinator. A thread that a loop starts inherits its priority. The handshake
threads reset it, and the routing relay does not.

One 32-core machine then ran all three changes alternately with f34a76ca, which has none, for swaps of 5 GB. The time limit ended the sixth run.

| Code | Steady p99 of each 10 s, ms | Swap p99 of each 10 s | Echo p99; p99.9 |
|---|---|---|---|
| All three | 1.75 0.89 0.75 | 1.22 0.92 0.84 0.86 1.01 1.07 0.78 0.77 | 1.02; 4.3 |
| None, with 6% steal time | 1.69 1.12 1.06 | 1.86 1.27 1.39 3.44 9.92 9.02 9.73 1.01 0.78 0.56 | |
| All three | 1.16 0.53 0.50 | 1.04 0.83 0.69 0.81 0.62 0.92 0.69 0.76 | 0.33; 2.9 |
| None | 2.19 1.10 0.70 | 2.13 1.60 2.69 1.29 1.39 1.50 0.73 | |
| All three | 1.15 0.61 0.58 | 1.30 1.71 0.89 0.90 1.20 0.91 0.75 0.62 | 0.91; 4.3 |

The first steady window was the worst one in every run, because the warm-up of 14 s was too short. It made two of these swaps appear to add nothing. Later runs allow 24 s.

## Swaps of a minute

Each command ran on an otherwise idle 32-core AMD EPYC virtual machine, as root, so the loops had their priority. A four-core server answered 25,000 uncached lookups/s.
The patched swaps ran on c9db2066 and on a second machine. The others ran on 30f6d0b3 before its last rebase. No lookup failed or was wrong, and steal time was at most 0.8%.
Only the rows at 160 MB/s are alternating runs. Each other row is three consecutive swaps under one load process.

```sh
cd testing/benchmarks
A='builders_per_host=1 builder_java_options=-Xmx16g echo_steps= status_interval_millis=250'
./run-scenario swap $A keys=120000000 \
  -- warm_up=20 echo_steps=wait:5 'steps=skip:4 wait:20 swap wait:20 swap wait:20 swap' \
  -- warm_up=15 window=5 publish_options=--urgent 'steps=start-swaps wait:55' \
  -- warm_up=15 window=5 transfer_rate=780MB 'steps=start-swaps wait:55'
./run-scenario swap-patched $A keys=185000000 generations=5 warm_up=20 'steps=skip:4 wait:20 swap wait:10 swap wait:10 swap'
C="${A// /;};keys=120000000;transfer_rate=160MB;warm_up=20;steps=skip:4 wait:20 swap"
./compare-swaps 3 "swap;$C" "swap;$C;servers=$CHECKOUT_OF_b06cec4" -- 0 1
```

Latencies are in ms, for the worst window. A swap includes its deletion, and "steady" is the period just before it.

| Case | Seconds | MB/s | Steady p99 | Swap p99 | Added p99 | Swap p90 | Swap p99.9 |
|---|---|---|---|---|---|---|---|
| Defaults, 6 GB | 78 | 100 | 0.77, 1.04, 0.66 | 1.49, 1.22, 0.82 | 0.72, 0.18, 0.16 | 0.54, 0.52, 0.54 | 5.6, 4.9, 3.7 |
| Patched, 9 GB | 64-68 | 235, 222, 212 | 0.57, 0.56, 0.91 | 1.86, 2.45, 2.75 | 1.29, 1.89, 1.84 | 0.48, 0.56, 0.76 | 4.9, 10.8, 5.9 |
| Fixed rate | 62 | 160 | 1.02, 1.10, 1.44 | 1.96, 2.53, 3.70 | 0.94, 1.43, 2.26 | 0.52, 0.56, 0.51 | 5.2, 6.8, 27.6 |
| b06cec4, fixed rate | 46 | 160 | 0.96, 0.83, 0.83 | 2.19, 2.08, 2.10 | 1.23, 1.25, 1.27 | 0.51, 0.67, 0.72 | 5.9, 5.0, 6.2 |
| A limit of 780 MB/s | 25 | 734, 752, 759 | | 2.48, 1.82, 3.36 | | 0.90, 0.89, 0.90 | 6.0, 5.0, 15.8 |
| `--urgent` | 22-23 | 1,052, 1,164, 977 | | 3.87, 2.26, 3.33 | | 1.04, 0.90, 1.14 | 8.3, 5.1, 7.5 |

| Case | p99 of each 10 s of each swap |
|---|---|
| Defaults | 1.49 1.10 0.91 0.96 0.86 0.75 0.80 0.68; 0.82 0.84 0.55 0.52 0.76 0.52 0.57 1.22; 0.82 0.74 0.73 0.70 0.65 0.71 0.64 0.82 |
| Patched | 1.86 1.10 1.11 1.02 1.19 0.73 0.60; 1.56 1.22 1.14 1.12 1.34 2.45 0.99; 2.75 1.46 1.02 1.21 1.47 1.18 0.70 0.61 |
| Fixed rate | 1.43 1.31 1.59 1.96 1.59 1.39 0.97; 1.50 2.53 1.60 1.97 2.01 1.23 1.08; 3.70 1.89 2.40 0.91 0.74 0.92 0.75 |
| b06cec4 | 2.19 1.62 2.02 1.98 1.71; 1.41 1.41 1.31 1.52 2.08; 1.90 1.41 1.70 1.61 2.10 |

- **With the defaults, the first swap misses 0.2 ms, and the next two meet it.** The first window of the first swap is the worst, which agrees with the class loading and
  deoptimizations that the trace showed. Steady windows vary by 0.4 ms, so the two passes are within the noise. Over the whole run, the worst swap p99 is 0.45 ms above the worst steady one.
- **Patched swaps miss 0.2 ms.** Every window of the transfer has a p99 of 1.0 ms or more, so the sustained work is a cause: the disk writes over 210 MB/s and also reads the base.
  The first window is a further 0.4 to 1.5 ms above the median of the next three in every swap, so a first use of the code does not explain it. That cause was not isolated.
- **A p99.9 under 3 ms is missed**, and steady windows miss it too (1.7 to 4.8 ms). The echo, which has no Flipstore code, had 2.9 to 4.3 ms. In the run with the defaults, the generator's longest
  send delay in a window was 0.4 to 6.7 ms. So this machine and generator cannot show the goal.
- **Half of what b06cec4 adds is missed.** The p99 is no better, and the p90 is lower in two of three pairs. Both write the same bytes per second to the same disk. The new server used
  149 to 162% of a core against 130 to 135%; that difference was not profiled. So the gain of the defaults comes from their lower rate.
- **A p90 under 2 ms and a p99 under 5 ms are met** at 780 MB/s and with `--urgent`. These downloads lasted only 6 to 9 s.
- **80% of fio's rate is likely, but not confirmed.** `write_size` is 1 MiB again (30f6d0b3). With 512 KiB, `--urgent` had reached 861 and 945 MB/s on another machine of this type.
  fio was not installed on the machine of these runs. On two others of its type, the case `1m, depth 1` of `measure-write-roofline` gave 1,069, 1,027 and 1,166 MB/s, and 1,319.
  Against the highest figure, `--urgent` reaches 80, 88 and 74%.

## A gateway's first lookup after a flip

`measure-gateway-stalls CHECKOUT_OF_8320343` ran three times on four cores of a loaded machine, with five flips each. Both gateways served at the same time.

| Gateway | First lookup of a version: median and range, ms | p50 of all lookups | p99 of all lookups |
|---|---|---|---|
| 30f6d0b3 before its last rebase | 1.9 (0.7 to 6.4) | 0.38 to 0.52 | 6.1 to 9.9 |
| 8320343 | 8.1 (4.3 to 19.7) | 0.40 to 0.52 | 8.8 to 14.8 |

Fourteen of the 15 first lookups were below the p99 of their run, but they are still slower than a typical lookup.

## The first window is deoptimization

A temporary build recorded each lookup over 0.5 ms, beside `-Xlog:deoptimization=debug` of the server and the load process, through two swaps in memory. In the 400 ms after the first routing change,
742 lookups were slow and the JVMs deoptimized 47 times. At the start of the second swap, 124 were slow and they deoptimized 6 times. Another benchmark ran on other cores.

The server's traps were in Netty's buffer allocator, which the first routing push uses in a new way. The client's were in `ByteBuf` type checks, `RoutingView.tryRefresh` and the version lists.
All are inlined into the lookup path. So the cost belongs to the first swap of a process, and most earlier measurements contained only that one.

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` in both JVMs gave a first-window p99 of 0.50, 0.60 and 0.60 ms, against 0.61, 1.48 and 0.65 in alternating runs.
That is within the spread of the steady windows, and it disables speculation in all code, so it was not adopted.

## The curve for patches

`swap-patched keys=40000000 generations=9 window=5 warm_up=20 'steps=wait:15 swap'`, with `server.base_disk_rate` varied, twice each. Other benchmarks ran on other cores.
The figure is the median p99 of the transfer's windows minus that of the steady ones.

| MB/s | Added p99, ms |
|---|---|
| 100 | 0.10; -0.02 |
| 160 | 0.85, beside the trace above; 0.01 |
| **250** | 0.22; 0.14 |

250 MB/s adds about the allowed 0.2 ms, so it stays the disk's base rate. The machine of "Swaps of a minute" added over twice as much at that rate.

## Swaps of a minute on 82dae057

`swap keys=120000000 warm_up=20 'steps=skip:4 wait:20 swap wait:10 swap wait:10 swap'` ran with no other load in the virtual machine, but with up to 9% steal time. No lookup failed. The p99 of each 10 s, in ms:

3.09 2.67 2.40 2.42 2.54 1.32 1.76 2.22 1.51 1.77 0.84 1.25 1.69 3.60 4.61 3.71 4.29 4.32 4.83 6.69 8.38 11.1 8.90 3.22 1.58 0.51 0.43 0.49 0.53 0.48 0.39 0.34 0.36 0.40 0.58

The second swap reached 11.1 ms and slowed to 49 MB/s. The third stayed at or below 0.58 ms, which is 0.15 above the steady window before it. No older release ran through the same period,
so the machine is the likely cause of the second swap's tail, but not a proven one. In three alternating pairs of shorter swaps afterwards, the p99 was level with that of 0.2.0.

## The safepoint thread had a lower priority than the loops that waited for it
On saturated machines, servers stopped for up to 9 s, and missed their heartbeats. I first suspected idle-class transfer threads, which are not the default, and then ZGC's allocation stalls, of which the log had none.
The log showed safepoints instead: with 12 servers on one core they took 60 to 133 ms on average, and up to 7.7 s, of which under 1 ms was work.
The JVM's "VM Thread" stops and releases all others. It ran at the default priority, behind compilers, transfers and the loops of other servers.

Six servers on two cores swapped repeatedly under 7,000 lookups/s, while a script changed that thread's nice value every 3 s.

| Nice value | Safepoints | Mean; p50; p90; longest, in ms | Mean time to reach |
|---|---|---|---|
| 0 | 117 | 13.0; 1.70; 50.3; 121 | 2.1 |
| -10, as the loops | 102 | 4.25; 0.26; 10.5; 80 | 2.2 |

The server now raises it (`ThreadPriorities`). What remains is the wait for a preempted Java thread of normal priority to reach the safepoint.

# Pacing by deadline

**Problem.** Release 0.2.0 downloaded as fast as a p90 of 2 ms allowed. It spent the latency tail on finishing in seconds, although the user has 30 minutes.

**Decision** (fff1e05). The rate is the larger of a base rate and the rate that finishes by half of the deadline. The baseline pauses and the link probes are deleted:
the baseline is now the time before the transfer, so it cannot rise with it, and the network's base rate bounds the load on the link.

- Admission needs what a server can do. A paced download is only a lower bound, so the estimate starts at 1 GB/s and falls only when a high limit is missed.
- A server at its base rate would be a straggler beside idle ones at full speed, so heartbeats carry the paced rate.
- At first a late download aimed at half of the remaining time. In the simulation, with turns, the last bytes then slowed down and the swap took 979 s instead of under 900.

## Pacing by the lookups' whole delay

**Problem.** At full size, servers went from 39% idle to 6% during a swap, and the p99 from 15 to 268 ms. The pacer saw only disk reads, which stayed fast, and never went below 25 MB/s.

**Decision.** One share of the base rates follows one delay: the p90 of a probe's wait for a loop, plus that of the slowest disk (`BackgroundShare`, `LoopDelayProbe`).
It also scales warming, the canary's lookups and the scrub. The floor is the rate that leaves half of the deadline's slack.

| Signal | Outcome |
|---|---|
| The loops' run-queue wait from `schedstat` | Not built. It omits steal time. The loops run at nice -10, so it also omits the wait of the threads that carry their packets |
| Pressure stall information | Not built. It counts the transfer's own waiting, and a container may lack it |
| Each request's arrival time | Only datagrams have one. It is part of their read latency |
| **A thread of normal priority that wakes and passes a task to a loop** | Chosen. It costs 0.4% of a core while there are lookups |

These designs failed in the unit tests' model, or on paper:

- A share of the rate for half of the deadline. That rate grows without bound as the half approaches, so a late server would have sent a burst. The share now multiplies the base rate.
- Learning the baseline whenever the share is at its minimum. The share left the minimum as soon as the target equalled the delay, and had not recovered after 300 s. A wider band settled at its edge, 14 MB/s.
  Now ten seconds at the minimum raise the baseline at once, and that increase decays, so a burst of compilation cannot loosen the target for a whole transfer.
- A target of 1.5 times the baseline. On a modelled machine with 30% steal time it kept 72% of the rate, where the test requires 80%. The target stays at twice the baseline.

All runs below used TLS, the client of 0.4.0 and windows of 5 s, on a 32-core AMD EPYC virtual machine. Latencies are in ms, and no lookup failed.

**A server with one core**, 16,000 Zipf lookups/s and a swap of 250 MB in memory. Both releases ran at the same time on separate cores, with other scenarios beside them.

| Run | 0.4.0: steady p99; worst swap p99; MB/s | acfd2790 |
|---|---|---|
| 1, with up to 13% steal time | 170; 134; 23 | 6.7; 7.4; 20 |
| 2 | 1.6; 24.1; 33 | 1.1; 6.7; 8 |
| 3 | 2.0; 5.6; 35 | 1.5; 11.6; 9 |

The server's peak CPU use fell from 95 and 97% to 83 and 84% in the quiet runs, but **the worst window is not reliably better**: one run gained and one lost. At 8 MB/s the download is not what delays lookups.
In a per-thread trace on another machine, the compilers took 8 to 17% of the core during the swap, heartbeats 3%, and warming and the reconciler 2% each. None of these but warming is paced.

**P3.** The same server under a closed loop of 200 lookups, at 100% of its core, had a deadline of 30 s. The download took 13.5, 7.3 and 11.5 s, and the version was live after 25.9, 27.0 and 26.0 s.
Warming used the time that was left, as it does in 0.4.0.

**One server with four cores**, 25,000 uncached lookups/s and swaps of 2 GB, alternating. The time limit ended the last run.

| | Steady p99 | Worst swap p99 | Added | Median window of the download | MB/s |
|---|---|---|---|---|---|
| 0.4.0 | 2.29, 0.94, 1.21 | 2.96, 2.37, 2.10 | 0.67, 1.43, 0.89 | 1.89, 1.14, 1.13 | 100, 100, 100 |
| a384a53f | 1.56, 0.99 | 1.95, 2.03 | 0.39, 1.04 | 1.36, 1.22 | 94, 100 |

**0.2 ms is missed**, and 20 GB were not run. In both new runs the worst window holds the flip and the canary check, and the next worst the publish or the deletion. Each load JVM was seeing its first swap. The causes were not isolated.
Writes of 256 KiB did not raise the p90 (0.49 against 0.51). The slow start costs a first swap about one second.

## A lower target for the wait for a core

At full size the lookups' p90 rose 1.87 times in a swap. That is about what a target of twice the baseline permits, so cheaper work would only shorten the swap.
A lower target for all delay fails on machines with stalls, as above. So the probe's thread now reads its own run-queue wait, and that part of the baseline may grow by a quarter (a48bbd4c).

In a model where each 1% of the base rate adds 2% to a delay of 4 ms, the rate falls from about half to under a fifth. It changes nothing while the baseline is under 0.5 ms.
Five servers on four quiet cores showed no effect in two alternating pairs: a swap p99 of 89 and 10 ms before, and 12 and 83 after.

## The curve

The machines' noise exceeds the effect, so a temporary build (the patch in 534725d4) changed the parameters every second, in random order, during continuous swaps.
A four-core server answered 25,000 uncached lookups/s. Latencies are the medians of one-second windows, in ms: 5 to 7 windows on a machine with up to 8% steal time,
and 3 to 6 on a quiet one. That resolves little below 0.2 ms on the quiet machine, and no p99 on the noisy one.

| Limit; operation size | Quiet: MB/s, p90, p99 | Noisy: MB/s, p90, p99 |
|---|---|---|
| No transfer | 0, 0.39, 0.73 | 0, 1.12, 2.65 |
| **100 MB/s; 128 KiB** | 100, 0.42, 0.92 | 99, 1.08, 2.68 |
| 160 MB/s; 256 KiB on the quiet machine, else 128 | 160, 0.51, 0.99 | 158, 0.97, 3.34 |
| 250 MB/s; **128** and 256 KiB | | 237, 0.99, 2.90 and 247, 1.69, 3.44 |
| None, or 780 MB/s on the noisy machine; **512 KiB** | 992, 0.73, 1.47 | 488, 1.08, 2.74 |
| The same; 1 MiB | 1,122, 1.36, 2.48 | 660, 2.42, 4.45 |
| None; two operations at once of 256 and of 512 KiB | 980, 0.73, 1.77 and 1,223, 1.20, 2.06 | |
| None; the next thread spins for the permit; 512 KiB and 1 MiB | 1,067, 1.06, 2.24 and 1,325, 1.61, 2.51 | |
| The same for a patch | 641, 0.70, 1.26 and 783, 1.09, 1.82 | |

100 MB/s adds about the allowed 0.2 ms, so it is the network's base rate. The disk's 250 MB/s is what 10 GB in 45 s needs; [a later curve](swap-tail-causes.md#the-curve-for-patches) supports it.
I ran the paced patches only beside idle-priority loops that kept the virtual CPUs awake, expecting less noise. The loops raised the p99 from 0.7 to 3.3 ms and
slowed the transfers to under 80 MB/s, so those cases were lost.

| Other option, by itself | Result | Kept |
|---|---|---|
| At 100 MB/s: 32, 64, 256 KiB | p99 2.07, 3.08, 2.41 against 2.68, within the noise. Server CPU 162%, 157%, 144% against 144% | No |
| At 100 MB/s: one core for transfers; no SHA-256; no fsync; fsync every 4 MiB | p99 2.58; 3.67; 3.21; 2.63, within the noise | No |
| `transfer_priority=idle` | 10 MB/s | No |
| Deletion at 250 MB/s: 2 MiB steps with fsync; without; 512 KiB without | p90 1.00; 0.76; 0.75, against 0.68 with none. At 200 MB/s the first and last were level | 512 KiB, with an fsync every 2 MiB for file systems with a journal. This also rests on the fio figures in swap-tail-latency.md |

Block reuse and the costs of JIT compilation, GC and opening files were not measured.

## Bursts on the network

A reader that paces itself does not pace the sender. In a model (`receive-buffers.py` in 534725d4), four connections read 100 MB/s through a 1.5 Gbit/s
token bucket that pings shared. This is one run on a loaded machine, so only the byte counts are firm.

| Connections | Unread bytes per connection | Ping p99, ms |
|---|---|---|
| Reused; new for each file | 0.9-2.2 MB; 2.2 MB | 7.9; 8.5 |
| Reused after a download at full speed | 3-22 MB | 10.2 |
| **A receive buffer of 128 KiB** (b021bced) | 0.25 MB | 3.9 |

The SDK has no such option, so one field is read by reflection. Downloads from peers keep the kernel's buffers.

## Against the earlier releases

[swap-tail-causes.md](swap-tail-causes.md) has later runs, with swaps of a minute and writes of up to 1 MiB.

One 32-core AMD EPYC virtual machine with at most 0.1% steal time ran the code of e554d211, 8320343 and b06cec4 alternately, with swaps of 2 GB. Latencies are those of
the worst 5-second window, deletion included. The last two runs did not fit in the time limit, and there was no echo. No lookup failed.

```sh
S='keys=40000000;builders_per_host=1;builder_java_options=-Xmx8g;warm_up=6;echo_steps=;window=5;status_interval_millis=250;steps=wait:10 swap'
testing/benchmarks/compare-swaps 3 "swap;$S" "swap-patched;$S;generations=5" "swap;$S" \
  "swap;$S;servers=$PWD/../8320343;client=$PWD" "swap;$S;servers=$PWD/../b06cec4" \
  -- 0 3 '2;transfer_rate=160MB' '4;transfer_rate=160MB' 1 '0;publish_options=--urgent'
```

| Case | MB/s | Steady p99 | Added p99 | Swap p90 | Swap p99.9 |
|---|---|---|---|---|---|
| Defaults | 100 | 2.59, 1.79, 1.75 | 0.32, 0.61, 0.36 | 0.50, 0.46, 0.51 | 5.5, 5.5, 5.1 |
| 8320343, defaults | 961, 1,264, 1,161 | 2.06, 1.50, 1.26 | 1.43, 1.68, 2.50 | 0.82, 0.74, 0.79 | 5.7, 6.3, 6.8 |
| Fixed rate | 160 | 2.21, 1.61, 1.14 | 0.70, 0.61, 0.82 | 0.58, 0.48, 0.48 | 5.7, 6.0, 6.2 |
| b06cec4, fixed rate | 160 | 2.86, 1.80, 2.32 | -0.01, 0.62, -0.61 | 0.58, 0.71, 0.44 | 5.9, 6.3, 3.8 |
| Patched, defaults | 246, 239 | 1.33, 1.33 | 0.70, 1.04 | 0.48, 0.48 | 5.5, 6.6 |
| `--urgent` | 945, 861 | 1.92, 1.03 | 0.93, 2.15 | 0.70, 0.70 | 5.2, 6.1 |

- **0.2 ms is missed.** In all ten runs of the new code, the worst swap window was the first, in which the publish runs and the download starts. Without it, the
  defaults add -0.22, 0.32 and -0.18 ms. The cause in that window was not isolated.
- **A p99.9 under 3 ms is missed**, and so it is without a swap (3.8-6.3). The warm-up of 6 s was too short: steady windows were still falling, which understates every added p99.
- **Half of what b06cec4 adds is missed.** At the same rate, the swap p99 is level: 2.0-2.9 against 1.7-2.9.
- **`--urgent` meets 2 and 5 ms**, though its download fills only half of a window. It reaches 65-72% of fio's 1,319 MB/s, so **80% is missed**. `write_size=1MiB` gives 13% more.

## The pacer of release 0.2.0, which this replaced

**Problem.** Release 0.1.0 staged at most 160 MB/s, and cut that whenever the p99 of reads passed 2 ms. On a noisy host it stayed at its
minimum of 40 MB/s although the transfer was not the cause. 2 TB within the deadline needs 1.4 GB/s.

All machines were virtual, and their speed changed by 2x within minutes. Latencies are in ms. Unless stated otherwise, a server answers
25,000 uncached lookups/s, and a latency is the median of one-second windows.

### The roofline

`measure-write-roofline` on the quieter of two 8-core machines, three rounds:

| Direct writes | MB/s | Read p90 | Read p99 |
|---|---|---|---|
| None | | 0.1-0.3 | 0.2-2.3 |
| 128 KiB, one at a time; three | 384-423; 865-980 | 0.3; 0.6 | 0.6-0.8; 1.0 |
| 256 KiB, one; three | 590-652; 1,089-1,279 | 0.4-0.5; 0.9-1.2 | 0.8-0.9; 1.3-1.7 |
| 512 KiB, one; three | 1,010-1,078; 1,549-1,870 | 0.5-0.6; 1.1-1.8 | 0.6-2.1; 1.6-2.3 |
| **1 MiB, one**; three | **1,470-1,579**; 1,651-1,920 | **0.7**; 2.4-2.8 | **0.9-1.2**; 3.6-4.6 |

A read waits for the bytes that are in flight, and each request has a fixed cost. So one large write at a time beats several small ones.
A patch also reads its base, which lowered the roofline to 600-940 MB/s on two other such machines.

### Each experiment by itself

| Change | Result | Kept |
|---|---|---|
| Idle I/O class (fio, mq-deadline), which writes only in the gaps between reads | 140-154 MB/s in place of 1,089-1,279, at a p99 of 0.9-1.5. There are few gaps at this read rate | No |
| Writes on the reads' ring (fio, 500 MiB/s) | p99 2.7, 1.8, 5.9, against 0.7, 1.1, 1.4 on their own ring. fio then also spaces the writes randomly. Not built in the server | No |
| Reused blocks (fio) | 665-777 MB/s against 590-652 at 256 KiB; 867-1,198 against 662-839 at 512 KiB. Not built: retired files would have to stay on disk, which complicates purge and the accounting of space | No |
| One operation per disk at a time (server, unpaced) | p90 3.0 and 2.9 in place of 11.4 and 11.5; 700 MB/s in place of 830 | Yes |
| Two operations of 512 KiB | Faster on one machine, slower on two | No |
| Writes of up to 2 MiB | No gain beyond the noise | No |
| A buffer on a huge page (server, unpaced) | 753 against 690 MB/s, 1,057 against 978, 1,143 against 883. The same CPU | Yes |
| Hashing before the write, while the chunk is in the cache | No difference beyond the noise | No |
| `transfer_priority=normal` | No consistent difference | No |

The server's switches for these are in commit 5731fb9. Of the server's CPU during a download, 24% was in the JVM's SHA-256 stubs and 11% in those that copy memory.
The copies between the socket and the aligned buffer remain, because the S3 client offers only a stream. With TLS, one machine took 2.9-3.7 CPU-seconds per GB
in place of 2.1-2.4, and staged 352-527 MB/s in place of 592-776. Its bucket shared the 8 cores. A second, noisier machine staged 160-211 MB/s with TLS.

### The disk's controller

It compares reads with a baseline from before the transfer and from a 30 ms pause each second. It controls the p90: writes shift the whole
distribution, while a p99 from such short pauses is mostly noise.

- **Write size.** At first it was the rate divided by 1,400. A patch needs two operations per chunk, and stayed at 383-688 MB/s in four runs where
  unpaced ones reached 777 and 874. I took the many small operations for the cause and made the divisor 700. That change was not measured by itself.
- **Allowed latency**, alternating on a 32-core machine: 1 ms gave 1,464, 985 and 969 MB/s at a p90 of 1.9, 2.2 and 1.8. 0.7 ms gave 1,219, 915 and 704
  at 1.7, 1.8 and 2.0, and was chosen because the limit of 2 ms comes first.
- **Stalls.** I had guessed that noise would raise the baseline as much as the samples. But with 30% steal time a server stayed at 45 MB/s. Each
  stall ended hundreds of slow reads at once, and a margin of 15% was less than the error of the baseline. One interval now lowers the rate by at
  most 10%, and a high baseline may double. In a model of such a machine, these two changes together took the rate from 73% to 100% of the source's.

### The network

Without a fixed limit, a download saturates a link that is slower than the disk, and the server cannot see that queue. Two 4-core servers with
links of 1 Gbit/s answered 17,000 lookups/s from another machine. The p99 is that of the worst 5-second window, and was 10-16 without a transfer:

| Design | MB/s | p99 |
|---|---|---|
| The disk's controller alone | 75, 78 | 60, 45 |
| Probes to peers, and 85% of the rate at which they queue | 60, 61, 63 | 22, 18, 19 |

The first version (be489f9) reduced the rate at every delayed probe, and noise held one run at 40 MB/s. A queue now counts only while
downloads get less than their limit. A smaller receive buffer would bound the queue with no probes, but the S3 client exposes no plain socket.

### Are writes what limits the tail?

Not between these machines. With no cap on the link, swap p99 over steady p99 was 1.6, 1.6 and 2.2 at 88, 147 and 221 MB/s. It was about 1 at 40 MB/s and
3.4 unpaced at 317. With the partitions in memory, so that nothing was written to any disk, it was 3.6 at 239 MB/s and 1.1 to 1.4 at 107-140, against the windows
before the swap. The network there is a tunnel that uses the server's cores. On one machine, a patch moved more bytes through the disk than a full
download and had half its p90 (1.0 against 2.2, unpaced). So the layered format, which saves only writes, was not built.
Writes do limit the staging rate: these disks give no 1.4 GB/s beside the reads of a base.

### What is left

With both controllers and the tolerance of stalls, four swaps on the uncapped link staged 136, 146, 111 and 137 MB/s, at 2.7, 1.7, 2.3 and 2.3 times the
steady p99. That is no better than the three runs above, and may be worse: those were not alternated with these. On such machines the goals
conflict, since only the run at 40 MB/s came near 1.15 times. The default favors the swap time, and `transfer_rate` gives the other choice.

### Staging before the tolerance of stalls

32-core AMD EPYC virtual machine, three runs of 4 GB at 84bc45e, before the pacer's tolerance of stalls (ecc321b). Latencies are in ms: the median and the worst of one-second windows.

`STAGED_KEYS=80000000 CHANGED_PERCENT=8 testing/benchmarks/measure-staging MEMORY_DIR DISK_DIR default`, each after `measure-write-roofline DISK_DIR 1 '^1m, depth 1'`

| Phase | MB/s | Share of fio's rate | p90; worst | p99; worst | Server CPU, s/GB |
|---|---|---|---|---|---|
| Steady | | | 0.5; 0.6 | 2.0-2.4; 3.3 | |
| Full download | 1,219, 915, 704 | 81%, 57%, 86% | 1.7-2.0; 2.1 | 4.2-4.7; 5.1 | 1.6-1.8 |
| Patch, 8% changed | 965, 747, 659 | 70%, 84%, 93% | 1.2-1.7; 2.3 | 3.1-3.7; 6.4 | 1.5-1.6 |

No lookup failed. **1.4 GB/s is missed.** 80% of fio's rate with one 1 MiB write at a time is reached in four of six cases, and the worst windows pass the limits slightly.
In an earlier alternating series, the pacer of release 0.1.0 staged 80, 159 and 159 MB/s, against 555, 935 and 990.

Alternating with `dcd56fe` on a noisy host, `84bc45e` staged full files at 280 and 538 MB/s (one run timed out) against 886, 457 and 1,259. The noise hides any difference.

## A swap of 20 GB (ac3abab5)

One four-core server of a quiet AMD EPYC virtual machine answered 25,000 uncached lookups/s over TLS, in one run of each case. No lookup failed. Latencies are p99, in ms.

`run-scenario swap tls=true echo_steps= publish_through_api=true keys=400000000 generations=2 preloaded_generations=1 builders_per_host=2 'steps=wait:30 swap'`

| Case | Steady; swap | Worst window: steady; swap |
|---|---|---|
| 20.3 GB in 208 s, a first swap, windows of 10 s | 1.09; 1.14 | 1.51; 1.94 |
| Two swaps of 1.5 GB, windows of 2 s, after 5ecda2ef | 1.02; 1.25 | 1.98; 3.15 |
| Two patched swaps of 2.5 GB, the same | 1.24; 1.57 | 2.83; 4.02 |

**Over the whole long swap, 0.05 ms is added. Its worst window, the first, misses 0.2 ms** with 0.43, and so do short and patched swaps. The steady windows themselves differ by 0.6 ms.
The transfer threads used about 3 CPU-seconds per GB.

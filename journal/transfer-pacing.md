# Pacing that needs no configured rate

**Problem.** Release 0.1.0 staged at most 160 MB/s, and cut that whenever the p99 of reads passed 2 ms. On a noisy host it stayed at its
minimum of 40 MB/s although the transfer was not the cause. 2 TB within the deadline needs 1.4 GB/s.

All machines were virtual, and their speed changed by 2x within minutes. Latencies are in ms. Unless stated otherwise, a server answers
25,000 uncached lookups/s, and a latency is the median of one-second windows.

## The roofline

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

## Each experiment by itself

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

## The disk's controller

It compares reads with a baseline from before the transfer and from a 30 ms pause each second. It controls the p90: writes shift the whole
distribution, while a p99 from such short pauses is mostly noise.

- **Write size.** At first it was the rate divided by 1,400. A patch needs two operations per chunk, and stayed at 383-688 MB/s in four runs where
  unpaced ones reached 777 and 874. I took the many small operations for the cause and made the divisor 700. That change was not measured by itself.
- **Allowed latency**, alternating on a 32-core machine: 1 ms gave 1,464, 985 and 969 MB/s at a p90 of 1.9, 2.2 and 1.8. 0.7 ms gave 1,219, 915 and 704
  at 1.7, 1.8 and 2.0, and was chosen because the limit of 2 ms comes first.
- **Stalls.** I had guessed that noise would raise the baseline as much as the samples. But with 30% steal time a server stayed at 45 MB/s. Each
  stall ended hundreds of slow reads at once, and a margin of 15% was less than the error of the baseline. One interval now lowers the rate by at
  most 10%, and a high baseline may double. In a model of such a machine, these two changes together took the rate from 73% to 100% of the source's.

## The network

Without a fixed limit, a download saturates a link that is slower than the disk, and the server cannot see that queue. Two 4-core servers with
links of 1 Gbit/s answered 17,000 lookups/s from another machine. The p99 is that of the worst 5-second window, and was 10-16 without a transfer:

| Design | MB/s | p99 |
|---|---|---|
| The disk's controller alone | 75, 78 | 60, 45 |
| Probes to peers, and 85% of the rate at which they queue | 60, 61, 63 | 22, 18, 19 |

The first version (be489f9) reduced the rate at every delayed probe, and noise held one run at 40 MB/s. A queue now counts only while
downloads get less than their limit. A smaller receive buffer would bound the queue with no probes, but the S3 client exposes no plain socket.

## Are writes what limits the tail?

Not between these machines. With no cap on the link, swap p99 over steady p99 was 1.6, 1.6 and 2.2 at 88, 147 and 221 MB/s. It was about 1 at 40 MB/s and
3.4 unpaced at 317. With the partitions in memory, so that nothing was written to any disk, it was 3.6 at 239 MB/s and 1.1 to 1.4 at 107-140, against the windows
before the swap. The network there is a tunnel that uses the server's cores. On one machine, a patch moved more bytes through the disk than a full
download and had half its p90 (1.0 against 2.2, unpaced). So the layered format, which saves only writes, was not built.
Writes do limit the staging rate: these disks give no 1.4 GB/s beside the reads of a base.

## What is left

With both controllers and the tolerance of stalls, four swaps on the uncapped link staged 136, 146, 111 and 137 MB/s, at 2.7, 1.7, 2.3 and 2.3 times the
steady p99. That is no better than the three runs above, and may be worse: those were not alternated with these. On such machines the goals
conflict, since only the run at 40 MB/s came near 1.15 times. The default favors the swap time, and `transfer_rate` gives the other choice.

## Staging before the tolerance of stalls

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

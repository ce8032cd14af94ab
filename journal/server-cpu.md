# Server CPU per lookup

**Problem.** A lookup cost three times as much CPU at 17,000 lookups/s as at saturation. The goals were half that cost, 90% of an echo plus
fio's read at saturation, and twice Kvrocks with its data in the page cache.

Figures are microseconds of server CPU per uncached lookup, from `flipstore bench server-cpu` on an 8-core virtual machine: 40 million
records, 50 loopback connections. Single runs of one build ranged from 17 to 24, so all variants ran as separate processes and were
loaded in turn for a second each, in 7 to 15 rounds. Medians of equal builds still differed by up to 7%.

## At 17,000 lookups/s

The profile had 82% in the kernel: 22% going to sleep and waking, 12% notifying the virtual disk, 17% sending. Commit `d3acf70` holds
the variants as `x.*` properties; the fixed period was tried only in an uncommitted prototype.

| Variant | 17,000/s | Saturated | Outcome |
|---|---|---|---|
| Before: four loops on Netty's io_uring | 79; 75 | 27 | |
| The same with one loop | 46 | 21.7 | The only large gain |
| One loop, epoll, and a separate ring entered once per cycle | 44 | 22.0 | No gain by itself; chosen because its connections can change loops |
| **Four such loops, as few in use as the load allows** | 44 | 27 | Chosen. p50 stays at 0.21 ms |

Each of these by itself, on one loop (44 and 21.5):

| Change | 17,000/s | Saturated | Outcome |
|---|---|---|---|
| Registered buffers | 45 | 20.8 | Within the noise |
| Registered files | 47 | 22.5 | The same |
| Reused socket buffers | 44 | 21.4 | The same |
| All three | 43 | 19.5 (mean 20.4) | Perhaps 5% at saturation. Not worth a file table that follows every swap |
| Without deferred task work | 46 | 22.8 | Chosen; see below |
| A no-op added to two reads, so that the kernel plugs them | 46 | 22.7 | No gain |
| That, and waiting up to 0.3 ms for all running reads | 43 | 21.9 | p50 0.30 ms |
| One cycle per 0.2 ms | 42 | | p50 0.55 ms |
| One cycle per 0.4 ms | 34 | | Meets the goal, but p50 is 0.90 ms. Rejected: it spends a third of the 2 ms limit to save a sixth of a core |
| Huge pages; Shenandoah; Serial GC; the pooled allocator; compact headers | 44 to 47 | 20 to 24 | No gain |

Wrong guesses: that system calls mattered (entering the kernel is under 1%), and that a short batching delay would pay. At this rate
0.2 ms collects three lookups, and the timer costs what the saved wake-ups did. An echo server alone costs 22 at this rate.

A lower fixed `lookup.threads` would give the same gain, but would cap bursts at one core. The scaler adds loops after 6 ms of long
cycles. On a noisy host, pauses trigger it too. There it alternated between one and four loops, gained nothing (73 against 76),
and raised p99 from 3.6 to 5.3 ms; at saturation it lost a tenth of the throughput. So a shrink that ends in saturation now doubles the
delay before the next, up to 32 s. With it, a still noisier host cost 67 to 95 right after saturation; there was no
alternating comparison.

The scaler was later deleted; see [lookup-loops.md](lookup-loops.md).

## A stall with deferred task work

On Linux 6.18, a closed loop fell below 600 lookups/s, with 1 s latencies, in six of six runs of `e10d9ec`. A completion deferred by
`DEFER_TASKRUN` does not wake a thread in epoll there, although it did on the Linux 7.3 machines where all tests had passed. With
`COOP_TASKRUN`, none of three runs stalled.

## Replies under a backlog

Netty's ring ran up to 128 rounds of completions before the flush tasks, which batched replies by accident. With one flush per cycle,
pipeline 16 rose from 13.7 to 16 to 18. A reply that has already queued for 2 ms may now wait 1 ms more for others: 13.7.
The loop and the disk then took turns, at 53,000 lookups/s against 83,000 before, so reads are also submitted whenever 16 are queued.

## Peers

Medians of three rounds of `compare-peers`, on a noisy host: 25.1 at saturation, against 19.6 for echo plus fio and 50.2 for Kvrocks.
The quarter of the profile outside the kernel is flat; its largest parts are cache misses in the block index and the record cache.
Cached lookups equal Valkey's (12.8 against 13.0), and the echo's 10.6 leaves little room.

With fixed loops, on a quiet 32-core host, with 10 million records and 32 MiB caches, three rounds gave 19.3 (17.9 to 21.0) at saturation. The echo took 8.7, fio 8.5 and Kvrocks
22.6 (20.1 to 25.9). That is 89% of the roofline and 1.2 times Kvrocks. Twice Kvrocks would be 11.3 there, which is below an echo plus one disk read.
A profile on a loaded machine had 34% in sending, 20% in `io_uring_enter`, 7% in receiving, 6% in epoll, 6% in checking and searching the block, and 5% in the record cache. Nothing was changed.

## The record cache against Caffeine

`RecordCacheBenchmark` under ZGC, 64 MiB each, one thread, three runs: CPU nanoseconds per lookup, and the share of hits.

| Keys | `RecordCache` | Caffeine 3.3.1 |
|---|---|---|
| All cached | 247 to 297 | 519 to 650 |
| Zipf over 40 million | 268 to 328; 69.5% | 690 to 870; 64.3% |
| Uniform over 40 million | 495 to 540; 1.4% | 969 to 1,166; 0.4% |

Ours stays: it takes half the time, and holds over three times the entries.

## The client

`measure-client-cpu` counts the time in `getAsync` and the event loop's CPU. At 25,000 lookups/s the loop spent 77% in the kernel: 45%
sending, half of which wakes the server on loopback, and 16% sleeping and waking. No Java method reached 1%. Leaving the timer armed,
instead of cancelling it after each reply, gained nothing, so the client is unchanged.

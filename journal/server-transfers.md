# How a server writes and deletes files

Problem: a server takes 100 MB/s or more while it may still answer lookups, on as little as one core. The disk
roofline had already ruled out buffered writes (p99 6-34 ms, against 1.0-1.7 ms for paced direct writes).

## Structure

One thread owns the state of all local files and compares it with the routing after each event. It hands
blocking work to short-lived threads as resumable transfers, so ending a turn and preempting a large table are
the same operation: pause, and later resume at the last written chunk with the running checksum.

Not built: doing the downloads on that one thread. A stalled source would block deletion and repair, and each
socket read would wait for the previous write. Also not built: resuming across a process restart, which needs a
durable offset; a restart loses at most the files in progress.

## Write size and thread priority

One server, one replica group (so no reads are steered away), 64 MiB heap, no record cache. Its event loop and
transfer threads were pinned to one core of an otherwise idle 32-core AMD EPYC virtual machine. It downloaded a
1.1 GB table at a fixed 100 MB/s under
`flipstore bench load --rate 5000 --distribution uniform --warm-up 2s --duration 6s`. Commit 3563e3b, three
alternating runs, latency in ms. Each row changes one `server.*` setting.

| Setting | p90 | p99 | Transfer CPU, s per GB |
|---|---|---|---|
| No download | 0.53, 0.46, 0.47 | 2.5, 2.8, 2.3 | |
| Default: 128 KiB, `batch` | 0.75, 0.98, 0.82 | 2.6, 3.5, 3.2 | 1.3-1.4 |
| `write_size=32KiB` | 0.62, 0.77, 0.87 | 3.4, 3.0, 3.4 | 2.8-3.3 |
| `write_size=1MiB` | 1.26, 1.16, 1.10 | 3.6, 3.5, 4.0 | 1.1-1.2 |
| `transfer_priority=normal` | 0.80, 0.90, 0.67 | 3.0, 3.1, 2.9 | 1.1-1.4 |
| `transfer_priority=idle` | 0.90, 0.96, 0.70 | 3.9, 3.4, 3.0 | 1.2-1.5 |

Both JVMs were seconds old, which probably explains the p99 with no download; compare rows, not absolute values.
The measured rate was 99-100 MB/s, and 96-98 with `idle`.

- 128 KiB stays: 1 MiB costs 0.3 ms at p90, and 32 KiB doubles the CPU for no clear gain.
- The guess that the scheduling policy matters was wrong: the three are within each other's spread. The event
  loops already ask for a short time slice, and one chunk is under 0.2 ms of CPU. `batch` stays the default
  because it cannot starve a download. A nearly saturated core was not measured.

A download makes one `read` and one `pwrite` per chunk, and allocated about 1 MB of heap per 400 MB (`jstack -e`).
The first S3 request of a process loads about 1,000 classes, so a restarted server now makes one at start.

## Deletion needs a turn

At first deletion ran whenever no other group had the turn. A publish drops the oldest build before any group
has a turn, so both groups deleted at once. In a run on 21 one-core servers, those without the turn spent
55-70 ms/s in transfer threads in the seconds when p99 peaked. Now pending deletion earns a group a turn and
waits for it. The gain of this change alone was not measured.

## Without coordinators

Turns never end then. Stopping would let a deadline pass with nothing staged, and keeping the last turn would
stage only one group. So after 15 s every group transfers at half rate, or faster if a deadline needs it.

## A native leak that only 200 swaps showed

`RepeatedSwapTest` with `-Dflipstore.test.swaps=200` had flat descriptors, heap and disk, but resident memory grew
from 210 to 353 MB with a fixed heap. Native memory tracking showed about 128 KiB per downloaded file. In JDK
25.0.3, a direct read into a heap buffer (`sun.nio.ch.Util.getTemporaryAlignedDirectBuffer`) takes the thread's
cached buffer and drops it unfreed if it is misaligned. The socket read cached one, and the index load dropped it.
The index load now brings its own aligned buffer, and the test checks native buffers too.

| After swap | Descriptors | Live heap | Native buffers | Resident | Disk |
|---|---|---|---|---|---|
| 20 | 149 | 16.5 MB | 8.8 MB | 196 MB | 12.7 MB |
| 100 | 150 | 15.9 MB | 9.0 MB | 208 MB | 12.7 MB |
| 200 | 150 | 15.9 MB | 9.0 MB | 209 MB | 12.8 MB |

That run checked 364,177 answers, with no error.

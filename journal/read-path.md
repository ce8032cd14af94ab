# The server's read path

**Problem.** Serve a lookup for little more than the kernel's cost of one socket round trip and one disk read.

Figures are thousands of lookups per server CPU-second from `flipstore bench server-cpu`: one event loop, 50 loopback connections,
8-core machines. The roofline there was an echo server at 84 to 95 and fio at 118 (78,000 reads/s). Those two costs add up to
about 50 for an unpipelined lookup from disk.

## Decided without a comparison

- **A binary protocol with request ids.** Disk reads finish out of order, and the Redis protocol would hold fast replies behind slow ones.
- **Clients get routing from servers**, as deltas, so the coordinators' load does not grow with clients.
- **One read queue per connection, served in turn**, so that one client's large batch does not delay the others.

## Compared

| Choice | Winner | Loser |
|---|---|---|
| io_uring against epoll with a thread pool; no cache, three rounds | 29 to 47 | 11 to 17. It stays as the fallback |
| Record cache against block cache; 64 MiB, 2 GB table, Zipf, pipeline 8, three rounds | 129, 141, 151; 61% hits | 85, 103, 72; 48% hits. Commit `bb5304f` |
| Direct reads and a 128 MiB record cache against the page cache; 512 MiB limit, Zipf, pipeline 8 | 222, 165, 156 | 120, 107, 80. It stays as the fallback |
| The same with uniform keys, unpipelined | 43, 55, 44 | 48, 40, 34 |

## Tuning the cached path

The first figures were half of the echo's. Two causes were in the benchmark: the cache was not yet full, and on loopback the server
paid for waking the load generator's threads (22% of its time). The generator now polls, for every server alike.

The profile then showed 24% of a pipelined lookup waiting for the cache entry's memory, and that multishot receive was off: Netty reads
the buffer group before a channel initializer runs. One run each, with one change removed at a time:

| Build | Unpipelined | Pipeline 16 |
|---|---|---|
| All changes, first and last run | 115, 74 | 1,011, 788 |
| Without prefetching a batch's cache entries | 108 | 567 |
| Without multishot receive | 99 | 828 |
| Without huge pages | 97 | 955 |
| With Netty's leak detector | 93 | 1,018 |

Only prefetching is a gain beyond the drift between the two equal runs. The other three are a few lines each and stay.

On three 8-core machines the result was 769, 719 and 683 at pipeline 16, against Valkey's 703, 687 and 599: a smaller lead than on
the 32-core machine of docs/performance.md.

## Why not twice Valkey at pipeline 16

A second attempt, with four alternating rounds on the 32-core machine:

| Build | Pipeline 16 |
|---|---|
| Before | 1,148, 985, 1,151, 753 |
| Frames decoded in batches from a heap buffer, each key hashed once | 1,179, 957, 840, 896 |
| The same with a 64 MiB cache instead of 128 | 841, 1,046, 787, 769 |
| Batches, and bucket headers stored apart from the entries. Commit `377a034` | 995, 790, 748, 770 |

Both guesses were wrong. Netty's buffer checks stood out in the profile, but removing them gained nothing that I could measure. Batches
stay only because they replace the second decoding loop of the prefetcher. Separate headers were meant to spread over the processor's
cache sets, and lost in every round, probably to a second address translation under nested paging.

The profile of that last build had 43% of its time in the kernel, and about a third waiting for the cache entries' memory. An echo server,
which does no lookup at all, reaches only 1.6 to 2.0 times Valkey's rate at pipeline 16 (docs/performance.md), so the goal is at or above this machine's roofline.

## A leak

A 200-swap run lost 128 KiB of native memory per downloaded file. On JDK 25, a direct `FileChannel` read into a heap buffer drops the
thread's cached temporary buffer. Index loads now use their own aligned buffer.

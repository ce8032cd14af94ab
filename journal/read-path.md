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
the 32-core machine of docs/performance.md at `c5162ef`.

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
which does no lookup at all, reaches only 1.6 to 2.0 times Valkey's rate at pipeline 16 (docs/performance.md at `08d6259`), so the goal is at or above this machine's roofline.

## Load shedding

Commit fba96e2 removed shedding for a time: with one zone nearly stopped and another healthy, the promise check lost lookups in 4 of 5 runs,
against 3 of 10 without it. The cause was in the client (client.md, "A slow zone beside a healthy one"), and shedding returned with that fix.
The figures here are from before the fix; docs/client.md at `08bddc3` has the present ones.

**Problem.** At 130% of capacity 80-84% of lookups failed (client.md, "Overload"). The queue limit in bytes held about 3 s of work,
so the server answered lookups that had timed out. But a long queue is also what a large `getAll`, a closed-loop caller or a short
pause produces, and those succeed. Only the last two options were built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| A fixed 200 ms limit, or refusal by predicted wait | The best in the model, but fails a `getAll` that takes 600 ms and ignores a raised `client.timeout`. A pause inflates a prediction |
| CoDel: a low limit once the queue has not been empty for a while | A closed-loop caller never empties the queue |
| Last in, first out | Starves a closed-loop caller's oldest lookups, and the excess still fails by timeout |
| Refuse only reads that have waited the whole timeout | The next read has waited almost as long, so its answer is late too |
| State per event loop | One client with a short timeout would start the shedding of all others |
| Per connection: a read that waited the whole timeout lowers the limit to a tenth for a bounded period | The commit "Shed queued reads once one has outlasted the client's timeout". Treats a long pause as overload |
| **The same, unless the connection started no read for half a timeout** | Chosen |

The timeout travels in `HELLO`, whose trailing bytes released servers ignore. A deadline in each `LOOKUP` would need a new frame type.
The check uses the clock reading that the lookup or the completion already took.

Real processes (docs/client.md at `7936e09` has the method); an old and a new cluster, loaded alternately. "First" is the form without the pause rule.
The rows marked * ran while other work could use the machine.

| Load | Old | New |
|---|---|---|
| Closed loop, 1,200 in flight: lookups/s, limited by server CPU | 42,700; 45,900; 42,000 | First: 43,400; 43,000; 47,300 |
| 30,000/s (about 70%) for 6 s: failed; p99 in ms | 0; 68, 35, 37 | First: 0; 36, 36, 36. Chosen: 0; 39 |
| 52,700/s (about 120%) for 22 s: failed | 84%, 83%, 79% | First: 30%, 30%, 30%. Chosen: 31% |
| The same: answers per second | 8,700; 9,000; 11,300 | First: 36,800; 36,900; 36,900. Chosen: 36,300 |
| * 58,400/s (about 130%) for 15 s: failed | 85%, 86%, 80% | Chosen: 45%, 44%, 38% |
| The same: timeouts | 54%, 54%, 54% | 7%, 6%, 9% |
| * 95,000/s for 12 s | Not run | First: 67% failed, 31,300 answers per second |
| * `getAll` of 10,000 keys, three batches: slowest in ms | 778, none failed | First: 573, none failed |
| * Closed loop, 12,000 in flight, one server paused for 1.5 s: failed | 0.4%, 0; on a second cluster 19%, 16%, 21%, 19%, 23% | First: 5.3%, 0.08%; 0, 0.2%, 25%, 0.3%, 0.5% |
| The same, on a third cluster | 0.2%, 0.4%, 0, 0.1% | Chosen: 0.07%, 0.05%, 0, 0, with no `OverloadedException` |
| * Closed loop, 24,000 in flight: failed; answers per second | 36%; 25,000 | First: 79%; 28,500 |

A new client on old servers and an old client on new servers failed no lookup at 30,000/s.

Wrong guess: that a read which waited the whole timeout proves overload. After a pause, failover has already answered most such lookups,
and in two of seven runs the shedding that followed failed 5% and 25% of a closed loop's lookups. Hence the pause rule.

**Remaining costs.**
- The model's 25% is not reached: answers under overload are 70-85% of the closed-loop rate. The timeouts come from the queue's growth
  between shedding periods. Refusals, retries and duplicates also use the CPU that limits these servers. The shares were not separated.
- The period is bounded because a closed-loop caller replaces each refused lookup at once. For the same reason a closed loop that
  already had timeouts sees many more errors, though no fewer answers (the last row).
- A lookup that outlasts the timeout on a slow server but is answered by another replica starts shedding too. Refused lookups then
  depend on the client's retry budget.

## A leak

A 200-swap run lost 128 KiB of native memory per downloaded file. On JDK 25, a direct `FileChannel` read into a heap buffer drops the
thread's cached temporary buffer. Index loads now use their own aligned buffer.

# Gateway: version order and cost

## The client's floor is not enough
HTTP and RESP reply in request order. A reply of version 4 can wait behind a retried lookup that returns version 5, and would
then be written after it. So the gateway checks the floor again when it writes, and repeats the lookups below it. A version
above the floor waits for one fsync, once per table and flip. Saving the floor in the background was rejected: a crash between
delivery and the write would allow a regression.

The same repeat bounds memory. A caller can pipeline 1,000 lookups of 16 MiB values and read nothing, so values beyond 4 MiB
per connection are discarded and looked up again in their turn.

## The floor file is not enough either

The promise check restarted a gateway with an old and then an empty data directory, in a cut-off zone that still served the
previous version: 877 answers went backward. Like any client, the gateway had accepted stale routing after one second.

- Waiting only if the file is missing leaves the old file, which looks like an intact one.
- Fresh routing alone is too weak: a token or a failover may have delivered a version that only another zone has activated.
- Chosen: every start waits for routing that is known to be complete, and starts from the highest activated version. The
  costs are that a gateway restarted between two flips serves the canary version, and that one restarted in a cut-off zone
  stays unready even with an intact disk.

## Sidecar and shared tier
Floors on one disk order only the callers of that gateway. Sharing floors between gateways would need a quorum on the lookup
path. So `gateway.shared` moves the floor to the caller, as a version token. It is off by default because plain `GET` carries no
token.

## Codecs
Netty decoded RESP at first (see the last section), but has no RESP3, which current clients request; replies use a small writer of our own. Its bulk string
aggregator would buffer far more than a key, so commands are assembled under our own limits.

Two surprises in Netty 4.2.20, both found by tests:
- `HttpServerCodec` closes a connection at 128 pipelined requests. The limit is lifted; the reply queue pauses reads instead.
- After a caller half-closes, a write that fills the socket buffer can fail with `epoll_ctl: No such file or directory`
  (13 of 40 runs with 10 MiB of replies). The connection closes, so the caller sees a truncated stream and no wrong
  answer. Not worked around; docs/gateway.md at `e9404c2` states it.

## Cost
Callers' and servers' sockets share one event loop, so a lookup never changes threads. Goals were 100,000 pipelined lookups per
CPU-second and 0.2 ms added at p99. In the two undisturbed runs of `deploy/measure-client` (commit fac6b7c):

| | Lookups per CPU-second | Added at p50, ms | Added at p99, ms |
|---|---|---|---|
| RESP | 295,000; 275,000 | 0.17; 0.14 | 0.42; 0.22 |
| HTTP | 174,000; 176,000 | 0.19; 0.17 | 0.34; 0.52 |

The latency goal is missed. A pipelined lookup costs 3 to 6 µs of CPU. At 10,000 unpipelined lookups/s on an overloaded virtual
machine, with the profiler running, it cost 86 µs: 70% in the kernel (`sendto` 44%, `epoll_pwait2` 13%, `recvfrom` 8%), 27% in Java code and
under 1% in the JVM's runtime.

Three runs of `deploy/measure-gateway-latency` at commit 5b5e510, on a 32-core machine shared with other work (load
average 14 to 38), with 64 connections unless stated:

| Path | p50, ms | p99, ms |
|---|---|---|
| TCP echo | 0.21, 0.17, 0.17 | 2.1, 0.5, 2.9 |
| Java client | 0.28, 0.24, 0.28 | 0.9, 1.5, 3.6 |
| RESP | 0.45, 0.44, 0.56 | 1.8, 3.6, 4.7 |
| HTTP | 0.40, 0.41, 0.43 | 1.0, 3.8, 5.3 |
| RESP, polling for 0.5 ms after each event | 0.25, 0.33, 0.37 | 0.6, 3.8, 3.5 |
| HTTP, polling | 0.38, 0.53, 0.95 | 5.9, 5.4, 5.7 |
| RESP, 4 threads | 0.51, 0.63, 0.90 | 2.9, 6.5, 6.4 |
| RESP, 8 connections | 0.33, 0.51, 0.58 | 0.8, 4.2, 4.0 |

At p50 the gateway adds 0.11 to 0.28 ms, about one echo round trip, so the extra socket hop is the likely cost. The p99 column is
mostly noise, as the echo row shows. Polling helped RESP's median but not HTTP's, showed no gain at p99 and occupies a core
of every application host, so it was removed; 5b5e510 has it as `gateway.busy_poll`. Four threads were slower than one.
None of the variants has been measured on an idle machine.

## Where the added latency comes from
A second look, with all paths running at the same time so that they share the host's noise (docs/gateway.md at `03a8ae4` has the table).

| Guess | Test | Result |
|---|---|---|
| Thread hand-offs or timer system calls | `strace` of the event loop | Wrong. Only `epoll_pwait2`, `recvfrom` and `sendto`, at most six calls per lookup |
| ZGC faults in new pages | Page fault counts; a second gateway with a pre-touched 256 MB heap | Wrong. At most 31 faults in 5 s, and no lower latency |
| Any extra process costs this much | A 15-line epoll relay in C before the echo service | Largely. It adds 0.10 ms at p50 and 0.36 ms at p99; the gateway 0.13 and 0.89 |
| Waking an idle virtual CPU is slow | A `SCHED_IDLE` spinner on every core | At p50: the echo fell from 0.18 to 0.12-0.14 ms and RESP from 0.33 to 0.22-0.24. p99 did not improve |
| Polling removes the gateway's two wake-ups | `busy_poll=1ms` beside a default gateway | Added latency fell from 0.13 to 0.05 ms at p50 and from 0.89 to 0.41 at p99; lower in all six windows |

So removing polling was a mistake caused by noisy measurements, and `gateway.busy_poll` is back. It stays off by default
because it used a whole core where blocking used 0.6. In an earlier run on a contended host, even the echo had a p50 of 1.3 to
3.6 ms and the relay added 0.9 to 2.3 ms, so the host decides more than the gateway's code does.

## Halving the CPU time per lookup: missed
The goal was half of release 0.4.0's CPU time at 15,000 unpipelined lookups/s. The gateway, the servers and an open-loop generator with 200 connections each had one core of a machine with
a load average of 33, without TLS. There 0.4.0 cost 52 µs, against 37 on a quiet machine, so only the ratios count. Each row has three alternating runs of the Redis protocol.

| Gateway | CPU per lookup, µs |
|---|---|
| 0.4.0, over plain TCP | 53.9, 51.8, 52.1 |
| With encrypted datagrams and the cache | 57.1, 56.7, 55.8 |
| And with `RespDecoder` in place of Netty's decoder and an aggregator | 53.0, 53.4, 51.9 |
| A relay in C that only reads a request, exchanges one datagram with an echo, and writes a reply | 30.1, 29.8, 30.9 |

**The obstacle:** the relay alone costs 58% of 0.4.0, so the goal is below the floor of a process that makes its own system calls for each lookup.
The gateway makes 4.2 per lookup (2.0 receives, 1.6 sends, 0.6 polls), has 0.16 context switches, and hands nothing to another thread. The kernel has 42 to 49% of its samples.
The Java half is flat: no method has 4%, and the largest are those that first touch a connection's objects, which suggests cache misses. Allocation was not counted; the collector's threads had about 1%.
Getting under the floor needs the callers' sockets and the client's on one io_uring, which was not tried.

| Also tried, in an earlier series | Result | Kept |
|---|---|---|
| Polling once per 200 µs while busy, so that events share a wake-up | 53.6 and 49.5 against 63.1 and 55.3 µs, but a median latency of 0.83 against 0.36 ms in the quietest run | No. The commit "Try polling the gateway's sockets once per interval" has it |
| Serial GC with huge pages, compact headers and a young generation of 16 MB | 57.0 and 54.1 against 63.1 and 55.3 µs; within the noise | No |
| The three constant HTTP headers encoded once | Header code fell from 4.8 to 3.6% of the samples | Yes |

HTTP cost 59.7 and 62.4 µs in that series, against 54.5 and 56.5 for 0.4.0. With 32 pipelined lookups of absent keys, the gateway cost 14 to 17 µs against 11 to 13 for 0.4.0, which encrypts nothing in this set-up.

### A second count
One core each for the gateway, two servers and the same generator, with a load average of 100 to 145 on 32 cores. Times are medians of 7 to 11 alternating seconds.

| Per lookup at 15,000/s | Redis protocol | HTTP |
|---|---|---|
| CPU time, µs: 0.4.0 over TLS; with datagrams | 45.6; 43.8 | 47.0; 47.3 |
| System calls: sends, receives, others | 1.8, 2.3, 0.9 | 1.7, 2.2, 0.8 |
| Wake-ups; hand-offs to another thread | 0.34; 0 | 0.34; 0 |
| Allocation, sampled | 4.4 KB | 6.7 KB |

The kernel has 58% of the samples, so a gateway whose Java code cost nothing would still miss the goal. The two sends alone have 41%. On loopback they include the receiver's stack and its wake-up, which are 25%.
Entering and leaving system calls is 2.5%, and that is all that one io_uring could remove. The largest Java items are the cipher with 6%, Netty's pipeline with 5% and its allocator with 2%.

| Variant | Redis protocol; HTTP, µs | Decision |
|---|---|---|
| None | 44.0; 45.1 | |
| Huge pages | 44.8; 45.6 | Rejected |
| With Netty's pooled allocator and compact object headers too | 44.6; 44.3 | Rejected |
| Huge pages and the server's limits on inlining | 48.1; 46.7 | Rejected. In seconds 4 to 8 of a new gateway a lookup cost 97 and 104 µs against 195 and 153, but the loss lasts. The commit "Archive classes for ZGC and for get, and inline less in the gateway" has it |
| A young generation of 2 MB, in another series | 49.3 against 46.9 | Rejected, so the garbage is not the cost |

## Pipelines: start before the input ends
A Python pipeline of 100 `HMGET` took 1.5 to 1.7 times as long as on Valkey ([fields and chains](fields-and-chains.md)), with a flat profile. Timing the first and last byte showed what the profile could not:
the first reply came after 1.4 to 1.9 ms, and the last after 1.8 to 2.2. The gateway decoded up to 8 KiB before it sent a lookup, so the gateway, the servers and Python worked one after the other.

| Bytes per read | First; last reply, ms | Python's median, ms |
|---|---|---|
| Valkey | 0.75; 0.76 | 2.1-2.4 |
| Up to 8,192 | 2.0; 2.3 | 3.6-4.1 |
| 2,048 | 1.8; 2.2 | 3.0-3.5 |
| 1,024 | 1.0; 1.6 | 2.8-3.3 |

Small reads put fewer lookups into each datagram, so `ReadSizer` uses them only for the first 16 KiB after a connection was idle, and not with TLS.
In five alternating rounds, Python's median was then 2.5 to 3.1 ms, against 2.8 to 3.6 before and 1.8 to 2.1 for Valkey, with two servers. The gateway's CPU time per call was 1.1 to 1.8 ms, against 1.0 to 1.6.
Ten connections with 100 pipelined `GET` each got 137,000, 243,000 and 247,000 answers/s, against 114,000, 154,000 and 208,000. With tens of servers per zone the extra datagrams cost more, which was not measured.

**Valkey's time is missed, by 1.3 to 1.5 times.** It answers all 100 in 0.4 to 0.7 ms, and the gateway's one thread needs 1.1: 28% for its sends, 11% for projecting and writing fields, 6% for the cipher and 5% for decoding.

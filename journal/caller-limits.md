# Priorities, rates and `top`

One reader of 1,000-key batches raised the other callers' p90 from 1-2 ms to 5.2 ms, and no metric named it.

All runs below had three cores of a shared virtual machine whose load average was 22 to 55. The p99 of the same traffic moved by a factor of 2 to 100 between
phases, so **these runs neither show nor refute that a batch caller keeps the interactive p99 within 1.25 times**. That needs a quiet machine.

## Priority

| Option | Why not, or why |
|---|---|
| A third queue in `ReadScheduler` | It orders only disk reads. A flood of cached keys would still fill the loop. |
| Refuse batch lookups while the server is busy | A refusal costs most of a cached lookup's CPU time, and a closed-loop caller answers it with the next request. |
| Queue every batch lookup, and start slices between polls | Chosen. The wait fills the client's windows, so it sends less. An interactive lookup waits for at most one slice of eight. |
| A fixed limit on the latency for the pace | One value cannot suit both local flash and a network disk. `QuantileLimit` learns it while there is no batch traffic. |

Method: one server with one loop, an open-loop interactive client and a closed-loop reader of 500-key batches, each on its own core, with TLS and random absent keys. Phases of 6 s alternate three times:
no reader, the reader with a `batch` token, and the reader with a plain token. Times are the interactive p90 / p99 in ms. No interactive lookup failed in a phase with a reader.

| Pacer; interactive rate | Alone | Batch token | Plain token | Reader's keys/s: batch; plain |
|---|---|---|---|---|
| p99 only; 10,000/s | 0.9/7.0, 0.7/4.5, 1.0/120 | 1.3/5.0, 1.2/4.0, 1.1/5.1 | 1.7/4.9, 2.0/5.3, 1.7/4.3 | 22-26K; 42-43K |
| The same over TCP | 6.5/11, 0.7/5.0, 0.6/4.0 | 4.4/12, 0.9/4.5, 0.8/3.1 | 2.0/7.7, 1.0/3.6, 1.6/90 | 25-30K; 48-61K |
| With p90; 10,000/s | 1.1/7.5, 0.5/3.7, 0.7/4.5 | 1.4/5.6, 1.0/3.8, 0.9/4.3 | 2.0/5.5, 1.6/4.4, 2.2/5.9 | 25-27K; 39-43K |
| With p90; 25,000/s | 1.8/16, 1.1/4.4, 1.1/5.3 | 2.5/7.0, 2.3/8.0, 1.7/6.1 | 3.0/7.9, 2.7/15, 8.0/94 | 11-15K; 27-47K |
| With p90; 15,000/s, continuous swaps | 5.2/12, 2.1/6.4, 6.8/13 | 1.8/11, 6.7/161, 4.0/12 | 2.8/7.3, 4.6/12, 13/28 | 6-8K; 8-11K |
| Final; 25,000/s | 62/82, 4.9/13, 2.4/10 | 46/101, 2.4/8.4, 2.6/6.9 | 41/131, 10/32, 15/53 | 3-15K; 19-23K |
| Final; 20,000/s, files in memory | 6.3/10, 1.3/7.7, 2.3/6.9 | 2.8/6.8, 2.4/8.2, 1.0/4.6 | 1.3/5.9, 4.4/10, 2.0/5.7 | 10-40K; 54-89K |
| Final; 20,000/s, load average 55 | 5.1/29, 7.3/21, 5.6/12 | 1.6/5.1, 6.5/27, 15/85 | 22/43, 11/22, 3.2/10 | 6-14K; 21-32K |
| Final; 10,000/s, continuous swaps | 2.9/9.3, 1.7/8.2, 583/836 (10,207 failed) | 2.1/6.6, 2.5/6.5, 7.5/54 | 4.5/8.6, 2.6/30, 3.7/6.6 | 7-12K; 9-28K |

What went wrong on the way:

- The first pacer clamped a stall more for its threshold than for its rate, and its floor was 1,000 keys a second. In one phase the reader fell to 3,300 keys a second and lost 31,500 keys to timeouts.
  Both now count a stall alike, and the floor is 2,000. On the busiest runs the reader still lost up to 6,500 keys in a phase.
- Where stalls decide the p99, a limit on it alone let the p90 rise by 20 to 65%. A second limit on the p90 followed; its gain by itself was within the noise.
- Each uncached lookup gave two samples, its wait in the socket and its read, so the limit on the p99 applied to the p98. The final pacer takes one.

In `BatchPacerTest`'s M/M/1 model the p99 stays within 1.25 times, at service times of 0.1 and 2 ms. Two limits remain. A threshold that rose during a swap falls only when the batch caller pauses for a second.
A cached lookup on a connection has no arrival time, so there only the slices protect it.

## Rates

| Option | Why not, or why |
|---|---|
| The rate divided by the count of servers | It refuses a caller far under its rate that reads one key, or sends a burst to one zone. |
| Shares by past demand, always | It refuses such a caller whenever its traffic moves. |
| Shares only after a bucket for the whole fleet has run out | Chosen. The price is that a flood gets up to the whole rate from each server until the next heartbeats. |
| A continuous refill on each server | Servers would refuse different calls, and at half the demand a batch over many servers almost never succeeds. Quotas renew at whole seconds instead. |

The last shares stay for a minute after a refusal. With the debt alone, a caller could repay it in a pause and get the whole rate from each server again.

| Rate; demand; servers | Keys per second that succeeded, once the shares applied |
|---|---|
| 200; 600 single keys; 4, through two crashed servers and three elections | 191 to 203, with one second of 98. The first two seconds had 600 and 322 |
| 5,000; 20,000 in batches of 100; 4 | 3,300 to 4,800 |
| 1,000; 900 in one burst each second; 4 | 900, with no refusal |
| 1,000; 3,000 from a client of release 0.4.0; 4 | 897 to 916, with no retry or hedge. The zone had one copy, so a retry had no target |

Release 0.4.0 fails on an unknown error code. `PERMISSION_DENIED` would end its call at once, but as a missing right, which applications do not retry. It gets `OVERLOADED`, whose retries its budget limits.
It also rejects unknown fields of a token, and would then miss revocations, so the limits are a separate list in `tokens.yaml`.

## A shared gateway

A bucket in each gateway would multiply the rate by their count, and tell servers nothing of priority. A client for each caller's token would need its own routing, ticket and start.
The gateway instead adds 12 bytes to a lookup. The id is a prefix of the token's hash, so no new right is needed: a limited caller does not know another token's.

## Accounting

| Cost, in CPU time of a loop that does nothing else | Measured |
|---|---|
| A single lookup, with 10 callers and 20 tables in random order | 55-67 ns, against at least 9 µs for the lookup |
| One of 32 pipelined lookups | 9-12 ns, against 0.7 µs for a cached one |
| An idle server's heartbeat | 0.1 µs on the server, and 0.6-0.8 µs on the leader |
| A report of 10 callers, 20 tables and 4 new keys, from each of 1,020 servers | 1.4 KB, and 22 µs on the leader outside its loop |

`top` ranks by the higher of the last minute's and the last 5 seconds' rate. By the minute alone, a cause that began 10 s ago would count for a sixth.
On three servers at 2,000 lookups a second, the first row named a key that changes every 3 s after 1.3 s, a table with 30% of the traffic after 3.3 s, and a batch reader after 2.2 s.
A client's cache hides a hot key from the servers, so the lookup that refreshes it carries the count of hits.

## On a quiet machine
1a512e70, one server with one loop and TLS on a 32-core EPYC machine, and no caches. Three runs had 10,000 interactive lookups/s from disk, and three had 20,000 from memory. Four readers of 500-key batches ran in alternate windows of 6 s.
The server's capacity was not measured, so this may be well below its peak. No lookup failed.

| Interactive p99, relative to the preceding window | Pairs within 1.25 times |
|---|---|
| Batch token, steady | 12 of 12 (0.71 to 1.13) |
| Batch token, during swaps | 16 of 18. The others were 1.37 and 2.66, and after the latter p99 stayed high without the readers too. |
| The same readers with an interactive token | 5 of 12 |

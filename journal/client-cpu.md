# The client's CPU time, and its failover on a busy machine

## Problem
At full size a client used 95 us per lookup where a UDP echo used 45, and the only failed lookups were on the slowest client machines ([where the time goes](where-the-time-goes.md)).
Its profile was flat, with 43% in system calls. Counting wake-ups explained more: one to send the lookup, one for the reply, and 0.45 for a hedge check that had nothing to do.
At 250 lookups/s each of them runs on cold caches, and costs 50 to 100 us on a shared virtual machine.

## Options
| Option | Result | Decision |
|---|---|---|
| The caller encrypts and sends from an immutable copy of the routing, with no lock | Not built. It needs a second replica selection, a cipher per thread and a shared nonce counter. | Rejected |
| **The loop holds a lock except while it waits. A caller that gets it runs the ordinary code and sends.** | Below | Kept. A caller never waits for the lock, completes no future and uses no connection. |
| **The first hedge check waits for the hedge delay, unless the server is suspected** | Without it, the caller must wake the loop to set a timer of about 1 ms, which undoes the gain. | Kept |
| **After a reply the loop keeps a timer for the next lookup, if those come often** | The same reason | Kept |
| **A UDP socket without Netty's pipeline** | The caller cannot use a channel. It gives up `sendmmsg` and `recvmmsg`, and allocates nothing. | Kept |

The four depend on each other, so they were measured together.

| Measure | Before | After |
|---|---|---|
| One client at 250/s on a busy machine: caller and I/O thread, us per lookup, two runs | 39 + 292; 42 + 356 | 109 + 119; 158 + 142 |
| The same at 2,500/s; at 25,000/s | 12 + 107; 2 + 32 | 39 + 51; 7 + 25 |
| 2,000 clients at 500,000/s: client and generator, share of their machines' cores | 25.3% + 5.8% | 14.0% + 11.8% |
| Their typical p50 / p99, ms | 4.70 / 23.9 | 3.76 / 18.7 |
| At 2 million/s: p99 with 44 clients per JVM; with one | 75; 50 | **106**; 45 |

The last row is the cost: one generator thread then made 44,000 system calls a second. So a busy loop was made to send all lookups itself, above 5,000 calls a second.
That was the wrong measure. On one quiet machine, one thread made 45,000 calls a second to 667 clients on many loops, none of them busy. The thread was saturated, and steady p99 was 1,012 to 1,933 ms in three runs, against 4.3 to 6.9 for 0.4.0.
Callers now send only while the whole JVM makes under 10,000 calls a second, and never in a burst.
On that quiet machine a lookup at 250/s cost 65 to 105 us in six samples, against 83 to 112 for 0.4.0 over TCP. **The goal of half is missed.** At 25,000/s both cost 29 to 31.
Half of what remains is the kernel: the packet, and the wake-ups of the server and of the I/O thread. No Java method has over 2%.

## Why a zone's loss failed lookups
Load processes logged their pauses and deoptimizations, and each machine its CPU time per second. No pause was over 150 ms, so the collector, our first guess, is not the cause.
In two runs, nearly all failures were on a few machines with 40 to 65% steal time. On every machine of the zone, user time doubled for three seconds, and again when the routing marked the servers as unavailable.

| Extra work in the first 2 s, for 22 clients in a local profile | CPU ms | Change |
|---|---|---|
| TLS connections, first to dead servers and then to live ones | 370 | A dead group gets no connection. One routing source is replaced at once, and the other two connections after 2 to 8 s. Certificates are verified on another thread. |
| Port probes | 130 | None |
| The rest of the I/O threads, in code that had lost its compilation | 250 | None |
| Compilers | 580 | None |

A rehearsal of faults at the start, against the deoptimizations, was not built. About 70 places discarded compiled code, and half of them were in Netty and the JDK, such as the first growth of a `PriorityQueue`.
One of them is enough to compile the whole inlined path again, and a library cannot set the flags that limit inlining.

Machines without steal time failed some lookups too, all from the first second. Lookups that were in flight when their group went down still waited for hedge tokens.
They are now repeated at once. That also repaired a case of the queueing model (two zones cut off) that the later hedge check had broken.

## An idle server that stayed ejected
The later hedge check also moved one seed of the model below its goodput limit, to 0.883 against 0.9. Four guesses changed nothing: a wider spread of the waits that batches accept,
an earlier admission limit, free retries for half-finished batches, and a faster recheck of full windows. Printing each server's reads showed servers with none for 2 s during the overload.
They were ejected for twice the time since their first lost race, although they had answered hundreds of lookups between their losses. A series of losses now ends with any lookup that the server answers first.

| Goodput of three busy clients, 100-key batches at twice the capacity, 12 seeds | TCP | Datagrams |
|---|---|---|
| Before | 0.883-0.961, mean 0.925 | 0.913-0.965, mean 0.944 |
| With that rule | 0.900-0.959, mean 0.936 | 0.917-0.966, mean 0.948 |
| And batch windows that do not shrink for small lookups during an overload | 0.903-0.959, mean 0.939 | 0.918-0.971, mean 0.947 |

With 150 clients it stays at 0.894 to 0.927, since 7% of the reads are for batches that another server refuses.

## Large batches behind a mostly stopped zone
One more case of the model had passed by chance: batches of 2,000 keys failed for 7 of 24 seeds with TCP, and 4 with datagrams. A trace showed that over TCP their hedges waited 400 ms for permission to open a connection.

| Change | Seeds that fail, TCP; datagrams |
|---|---|
| The first hedge leaves a zone that has answered nothing | 11; 4 |
| No second hedge while the first one's server makes progress | 9; 3 |
| A batch may leave its zone after an eighth of its timeout | 8; 3 |
| No longer delay for a batch when the budget is low | 4; 12 |
| **A batch that may leave its zone may also open connections** | **3; 4** |

The rest is capacity: such a batch occupies a whole replica group for 133 ms, and several arrive together.

## One quiet machine
`faults-sparse` with TLS, 2,001 clients and 135,000 lookups/s on 32 cores, alternating. The cells give p90 / p99 in ms of the worst zone and window. The first pair had up to 15% and 5% steal time.

| Commit | Steady | Swap | Server killed | Failed | Swap's length, s |
|---|---|---|---|---|---|
| e95a4f1a | 48 / 532 | 219 / 737 | 104 / 334 | 5,083 | 22 |
| e95a4f1a | 2.6 / 5.7 | 56 / 385 | 42 / 181 | 92 | 18 |
| e95a4f1a | 2.9 / 6.3 | 88 / 426 | 28 / 164 | 3,782, nearly all in the warm-up | 18 |
| 604fefa2 | 1.7 / 4.2 | 3.1 / 15 | 8.7 / 47 | 0 | 31 |
| 604fefa2 | 1.6 / 3.5 | 2.2 / 19 | 5.7 / 34 | 0 | 27 |
| 604fefa2 | 1.8 / 3.9 | 2.6 / 27 | 6.0 / 44 | 0 | 27 |

Steady load now meets 2 / 5 ms. The swap, whose first window is still its worst, and the kill do not. These load processes make over 10,000 calls a second, so their callers send nothing: the gain is from the other changes.

# CPU-bound overload, TLS handshakes and loop stalls

Unless a section says otherwise, figures are single runs on six pinned cores of a shared machine.

## A valid CPU-bound scenario

**Problem.** Three compiled servers on one core answered 92,000 lookups/s, so the generator saturated at 200% of that.
The servers of `overload-cpu` now interpret Flipstore's own classes. That gives 13,000 to 19,000 lookups/s without a CPU quota, but understates what batched system calls gain.

| Load | Client | Goodput | Requests per lookup | Failed from 1 s after |
|---|---|---|---|---|
| 200%, compiled servers, generator saturated | Unchanged | 121% | 1.001 | 0 |
| 300% | Unchanged | 115% | 1.002 | 0 |
| 200%, 10 ms timeout | Unchanged | 84% | 1.016 | 13% |
| The same | No stack traces on I/O threads | 83% | 1.018 | 13% |
| A constant 50%, 10 ms timeout | The same | | 1.028 | 19% |

The last row fails without any overload, so those failures do not show a slow recovery. Three processes share one core with a 4 ms tick, which probably explains them.
Goodput can exceed 100% because capacity is measured in a closed loop with a shorter queue.
Stack traces of exceptions took 6 to 8% of the I/O threads' samples over a whole run. Omitting them did not change the goodput, so they stay.

## Handshakes

`TlsBenchmark`, with P-256 certificates, in microseconds of CPU:

| | Client | Server | Server with BoringSSL |
|---|---|---|---|
| Handshakes 2 to 301 of a process | 3,704 | 2,627 | 955 |
| A full handshake after 1,300 | 1,590 | 938 | 368 |
| A reconnection | 864 | 722 | 272 |
| A round trip of 64 bytes | 3.6 | 3.6 | 3.9 |
| Heap of an idle connection's TLS layer and channel, bytes | 4,825 | 5,902 | 1,743, plus native memory |

Both ends together keep under 0.3 KB of direct memory. Offering only X25519 gained nothing. BoringSSL is the one large gain, and is not integrated.
Running the delegated tasks of a handshake on other client threads was tried together with the omitted stack traces. It gained nothing measurable and was not kept.

## What holds the lookup loops

`measure-loop-stalls 1000` ran with two server cores, under `perf record -e dummy --switch-events --sample-cpu -p SERVER_PID`.
A loop was preempted for over 1 ms 349 times. Its core then ran a JIT compiler (179), a handshake (93), the common pool (22), the accept loop (22), the heartbeat (18) or something else (15).
A loop itself ran for over 1 ms without a switch 45 times. So most stalls come from work that is already on other threads. **The goal is still missed.**

## Overload at `9d6fe0f3`

Single runs on eight pinned cores of a shared machine. `overload-disk` had `keys=4000000 disk_read_limit=15000 load_heap=1g`.

| Load | `overload-disk`: goodput; requests per lookup | `overload-cpu`: the same |
|---|---|---|
| 200% | 104%; 1.012 | 104%; 1.001 |
| 300% | 102%; 1.012 | 102%; 1.002 |
| 200%, batches of 100 | 99%; 1.012 | 89%; 1.004 |
| 300%, batches of 100 | 101%; 1.007 | **65%**; 1.005 |
| 200%, 10 ms timeout | 106%; 1.023 | 83%; 1.016 |

With the default timeout, no lookup failed from 1 s after the overload. With 10 ms, 112 failed in `overload-disk` and 4,232 in `overload-cpu`. Both also lost lookups in the warm-up, before any overload.

CPU-bound batches at 300% were repeated on a dedicated 32-core machine, beside two other scenarios: 91, 75 and 102%, against 89, 95 and 76% at `7ab0415a`. **The goal of 90% is not met in every run.**
I guessed that partly answered batches waste the servers' time. Temporary counters in four runs, with a goodput of 96 to 114%, showed that only 1 to 3% of the answers were wasted, all in the second in which shedding began.
The measured capacity of the one core ranged from 12,000 to 28,000 keys/s between runs, so a change of its speed within a run may explain the low figures. No low run had the counters, so that is not proven.

## Unreachable replicas

From 500 ms after the fault, the slowest of 24,000 errors took 5.05 to 8.85 ms in four runs of `unreachable` on the shared machine. It took 7.9 to 11.3 ms in three runs on the dedicated one, while two other scenarios started.
**The goal of 5 ms is missed.** The client waits 1 ms before it fails a lookup, so that it can read its sockets after a pause. The rest looks like scheduling: the generator itself sent up to 6.9 ms late,
and the slowest error of a second took 2.4 to 3.5 ms when it was under 0.5 ms late. Nothing was changed.

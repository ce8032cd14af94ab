# CPU-bound overload, TLS handshakes and loop stalls

All figures are single runs on six pinned cores of a shared machine.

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

## Large values

With 64 readers of 16 MiB values, 1 GiB is in flight, so a 1 s timeout needs over 1.07 GB/s. On these cores the client allocated about 0.6 GB/s, but only 218 MB/s arrived in time,
and 989 of 1,227 calls failed. By reading the code, such a call counts as admitted after its `LARGE_VALUE` reply, so it is never shed, and is sent however near its deadline is. Nothing was changed.

# A server's warm start

## Problem
In a rehearsal with five servers on two cores, JIT compilers took 43% of the server cores when the load began, and caused the only failed lookups.
The goal was a CPU time from the start through 30 s at 1,500 lookups/s of at most three times a later 30 s. **It is missed.** The start alone takes 10 to 12 CPU-seconds, and a warm 30 s takes 3.5 to 4.5.

## Method
One server with TLS, one loop, a 1 GB heap and two cores restarts on its data, and gets 1,500 uncached datagram lookups/s from 20 tickets about 3 s later (`bench server-cpu --udp`).
Thread times are from `schedstat`, and discarded code from `-Xlog:deoptimization=debug`. The machine was shared, and equal runs differ by 20%.
The generator's JVM is cold too, and decides the p99, so no latency is reported.

The start's 10 CPU-seconds are C2 3.3, the main thread 3.0, C1 1.4, and the warm-up's loop, GC and the rest. In the first 10 s of load, C2 takes twice as much as the lookups.
The loop's own time is the same in the first and the third 10 s (1.15 and 1.14 s), so what hurts is the compiler's competition, and not slow lookups.

## What the compiler discarded
1. The first load signal discarded seven compiled methods of the datagram path, just when the server was congested. The warm-up now has overload rounds: a burst, on a clock that makes reads slow.
2. That fix made the start worse. The warm-up's clock, authorizer and key supplier were other classes than a real server's, so the first real lookup failed a class check in four hot methods.
   It now uses the real classes, and a first private server has the real clock.
3. Text and binary records came one after the other, so the search was compiled twice. Reads never ended in a later cycle, since they hit the page cache. All are now mixed, and 2% use direct I/O.

## Options
CPU-seconds, in alternating runs.

| Variant | Before the port is bound | C2 in the first 10 s of load | Process, in those 10 s |
|---|---|---|---|
| Before 2 and 3 | 11.4, 10.0, 10.2 | 2.6, 2.4, 2.1 | 5.2, 4.6, 3.8 |
| **With 2 and 3, and a wait for the compiler before binding** | 12.4, 10.8, 11.8 | **1.4, 1.7, 1.3** | 3.9, 3.8, 3.5 |
| The same with `warm_up_lookups: 40000` | 16.4, 14.1, 13.7 | 1.0, 0.9, 1.4 | 3.3, 3.0, 3.6 |

| Change by itself | Result | Decision |
|---|---|---|
| The wait for the compiler | C2 under load 2.4 to 1.9, start 0.5 s longer (one run) | Kept. It lasts at most as long as the warm-up did |
| Direct reads in the warm-up | 2.4 to 2.1 (one run) | Kept |
| `CompileThresholdScaling` 0.3 on the lookup path, before fix 2 | 2.4 to 3.1: more code to discard. After it, no difference | Rejected |
| `dontinline` at 13 boundaries | 1.1 and 1.8 against 1.4 and 1.3 | Rejected: within the noise |
| A quarter of the TCP warm-up, and one PBKDF2 iteration for the in-memory key store | No difference | Rejected |
| C2 at nice 10, beside four busy processes, three runs of 8 s | C2 1.7-2.0 to 0.4-0.8, but the loop 0.7-0.9 to 1.1-1.5, probably because it stays in profiling code | Rejected: it postpones the work, and lookups pay for that |
| JDK 25's AOT cache with profiles (57 MB, trained on a real run) | Start 9.8 to 9.2, and 5.1 to 4.4 in 15 s of load (one run). With the server's options the JVM reported no AOT-linked classes | Rejected: 7% does not pay for a training run at installation |

Taking traffic in steps was not tried: the loop is as fast in its first seconds as later, and the rest of a zone's lookups would cross zones.

## What stands in the way
JDK 25 caches profiles but no compiled code, so about 5 s of C2 and 1.7 s of C1 remain wherever they are placed. Netty's loop is still discarded once at its first wake-up from another thread,
and the JDK's AES key schedule several times during the first TLS handshakes.

An idle server, 25 to 55 s after a load, used 0.032 cores: heartbeats 0.008, the collector 0.009, compilers 0.006, and five polling threads about 0.001 each. The lookup loop used 0.0001.

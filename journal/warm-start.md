# A server's warm start

## Problem
In a rehearsal with five servers on two cores, JIT compilers took 43% of the server cores when the load began, and caused the only failed lookups.
The goal was a CPU time from the start through 30 s at 1,500 lookups/s of at most three times a later 30 s. It was 3.2 times after the [second attempt](#second-attempt-make-compiling-cheaper), and the [third](#third-attempt-class-loading-and-the-first-second) has the present figures. After the first, the start alone took 10 to 12 CPU-seconds, and a warm 30 s took 3.5 to 4.5.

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

## What stood in the way
JDK 25 caches profiles but no compiled code, so about 5 s of C2 and 1.7 s of C1 remain wherever they are placed. Netty's loop is still discarded once at its first wake-up from another thread,
and the JDK's AES key schedule several times during the first TLS handshakes.

An idle server, 25 to 55 s after a load, used 0.032 cores: heartbeats 0.008, the collector 0.009, compilers 0.006, and five polling threads about 0.001 each. The lookup loop used 0.0001.

## Second attempt: make compiling cheaper
The first attempt moved the compiler's work, and its runs were too noisy to see that this work could shrink. This time four variants ran at the same time on the same cores, as in [lookup-roofline.md](lookup-roofline.md).
That machine was about twice as slow, so compare only within a row. `-XX:+LogCompilation` showed three causes.

1. C2 compiled each method of the call chain with all its callees inlined, and again after each new branch. `RecordCache.putValue` alone took 1.3 s, because every access to a `MemorySegment` expands to dozens of methods.
2. Each TLS context protected its in-memory key with PBKDF2, whose compilation took 0.8 s.
3. The warm-up sent 56,000 lookups, 20,000 of them over TCP. On busy cores most ran in the interpreter or with profiling, while their code waited for the compiler.

| Change | Result, in CPU-seconds | The warm loop | Decision |
|---|---|---|---|
| `FreqInlineSize=60`, `InlineSmallCode=1000` | C2 until the code is warm: 6.9 to 4.3, and 9.1 to 4.8 | From equal to 6% slower at 1,500/s, and no slower in batches | Kept |
| Tier 3 thresholds times 5 | C1 at the start: 2.1-2.4 to 1.5 | Equal | Kept at 2.5 times, which was not measured by itself |
| A JKS key store, a warm-up of 8,000 with a tenth over TCP, and a wait for the compilers after every 400 lookups | With the two rows above, the start: 22.4 to 13.5. The warm-up's own loop: 7.2 to 3.0 | | Kept |
| No loop unrolling, unswitching or predication | C2: 4.3 to 3.9, and 4.8 to 4.9 | 19% slower in batches | Committed in 82989e9d on a run at 1,500/s, where it costs nothing, and then removed |
| C2's thresholds times 20, and a list of hot packages with low ones | C2 in a swap: 1.2 to 0.8, and no less for the lookup path | 10 to 15% slower: callees outside the list keep profiling | Rejected |
| That, without uncommon traps (`PerMethodTrapLimit=0`) | C2: 7.5 to 9.0 | Equal | Rejected |
| C1 only | The start: 11.1 to 7.2 | 50% slower. C1 has no AES intrinsics | Rejected |
| A class archive for ZGC | The main thread: 5.7 to 4.0, in consecutive runs | | Not built: only `local start` creates archives, and a server's installation is often read-only |

`measure-server-start`, three runs of each, all at the same time on a 32-core virtual machine:

| CPU-seconds | Until ready | First 30 s | Second 30 s | Ratio | Idle, in cores |
|---|---|---|---|---|---|
| Before | 21.2, 20.9, 21.2 | 8.8, 8.3, 9.8 | 6.2, 6.2, 6.3 | 4.8 | 0.025 to 0.027 |
| After | 12.0, 12.6, 11.8 | 8.6, 8.2, 8.3 | 6.2, 6.3, 6.4 | **3.2** | 0.025 to 0.027 |

The largest part is now the main thread, which loads 6,000 classes from jars.

**A rolling restart fails no lookup, and misses the goal of 1.25 times the steady p99.** The run was `run-scenario faults` with TLS, two servers per zone, 30,000 lookups/s and `steps=wait:10 rolling-restart:30`, twice for each version.
The worst window's p99 went from 2.2-2.3 to 5.6-5.7 ms, and before these changes from 2.2-2.5 to 5.6-7.1. A tenth of the lookups cross zones meanwhile, which adds 1 ms, and the restarted server shares six cores with the others.
Taking traffic in steps was again not built: about 1 s of C2 remains once the port is bound, and a server that falls behind now [asks for less load](cpu-overload.md).

**An idle server misses its goal of 0.005 cores.** ZGC's director wakes 100 times a second, and the collector alone takes 0.007. Generational Shenandoah took more.
Heartbeats take 0.011 at two a second, spread over HTTP, TLS and JSON, and the compilers 0.008 in the first minutes. Polling the cache's eraser and warmer twice a second in place of ten times made no visible difference.

**`flipstore get` misses its goal of 0.3 s.** In five alternating runs the median was 1.95 s without an archive, 1.32 with a class archive and 1.02 with an AOT cache trained on that very command.
That ratio would turn a quiet machine's 0.6 s into 0.46, and needs a second cache of 36 MB, so it was not built. Two fifths of the main thread's time is the wait for the first connection, mostly its TLS handshake. A fifth is picocli.

## Third attempt: class loading, and the first second
All figures are from three cores of a 32-core virtual machine with a load average of 35 to 145, so compare only within a row.

### Class archives
ZGC cannot map the archive of the other collectors, so servers and gateways had none. One of their own cut a server's start from 12.6 and 11.8 CPU-seconds to 9.9 and 8.4, and from 7.4 and 6.3 s to 5.5 and 4.5.
`measure-server start` then gave the following, in this order. **The goal of 3 is met with the archive.** The host slowed the third run, whose ratio would be 3.1 with the second run's denominator.

| CPU-seconds | Until ready | First 30 s | Second 30 s | Ratio |
|---|---|---|---|---|
| With the archive | 9.4 | 8.7 | 8.5 | 2.1 |
| Without | 14.8 | 9.4 | 7.1 | 3.4 |
| With | 11.0 | 11.2 | 11.6 | 1.9 |

`-XX:+AutoCreateSharedArchive` would need no step at installation, but writes the archive while a process exits, and was not tried. `prepare-installation.sh` runs a temporary local cluster, which took 57 s.

| `flipstore get` with TLS, median of seven | Seconds |
|---|---|
| The common archive | 0.95 |
| No archive, and the preloader below | 0.96 |
| The preloader and an AOT cache with profiles | 0.58 |
| **The preloader and an archive of its own with `AOTClassLinking`** | 0.62 |

The last needs only the class list that the script already had. In two later series it took 0.77 against 1.18 s, and 0.64 against 1.03. That ratio would turn a quiet machine's 0.6 s into 0.38, so **0.3 s is missed**.
The rest is mostly interpreted code: picocli's reflection, and the key agreement and certificate check of a TLS handshake.

### A client in a new JVM
Its first answer took 1.5 to 1.7 s as one chain: 0.17 for YAML, 0.2 for Netty's native transport, 0.33 for the TLS context, 0.27 for the client and a channel, 0.3 for the handshake and routing, and 0.3 for the warm-up. The client has no Jackson and no metrics library.
`ClassPreloader` runs three of these beside the configuration's parser. Only one thread initializes Netty, since cycles in its static initializers could deadlock two.

| Seconds from the start of `java`, JDK 25, four alternating runs | |
|---|---|
| Before | 1.93, 1.98, 1.64, 1.73 |
| Threads for Netty's transport and the JDK's TLS, and one that links the types of `ClusterClient`'s fields | 1.61, 1.49, 1.41, 1.41 |
| **It also links Netty's channel and TLS classes** | 1.46, 1.35, 1.37, 1.46 |
| The same with `warm_up: false`, where the first lookup takes 18 to 28 ms in place of 3 | 1.35, 1.19, 1.07, 1.21 |

In five later runs the medians were 1.51 against 2.14 s on JDK 25, and 1.98 against 1.80 on JDK 17, where four of the five pairs were 0.2 to 0.7 s faster. **One second is missed.**
The start takes 3.1 CPU-seconds, of which 1.4 are the JIT compilers', so three cores cannot finish in one second. Linking lambdas has 0.14 and string concatenation 0.01, so no compiler option helps.

### Traffic in steps
One of two replicas restarted on a core of its own, under 4,000 to 6,000 lookups/s. Only the first two seconds after its return stood out. Its loop then loaded 63 classes for the first subscription and report,
while every client connected and the compilers ran. The warm-up now sends those frames, and `StartRamp` reports a load share that falls from 0.95 to 0 in 6 s.

| p99 of that window in ms, alternating; most others had 1 to 6 | At once | In steps |
|---|---|---|
| The clients have one core, and the server no archive. Steps of 10 s | 63, 27 | 39, 20 |
| With the archive, and steps of 5 s | 45, 12, 13, 10 | 33, 9, 12, 15 |
| The clients share two cores with the other server | 26, 31, 4, 26 | 15, 6, 10, 11 |

The median falls from 26 to 13 ms, and the first series had no failure in 800,000 lookups. Each series began with a run without steps, when the clients' JVM was coldest, so this overstates the gain. The frames in the warm-up were not measured by themselves.
**1.25 times the steady p99 is not shown.** In the last series, the slow-lookup log names the server that did *not* restart in 23 of its 24 slowest lines, with the time in the client or the network.
So the rest is probably a shortage of cores in the clients' process, which makes TLS handshakes and compiles them when a server leaves or returns. The three-zone scenario needs more cores, and was not repeated.

### An idle server
It used 0.022 cores in 20 s, and 0.029 to 0.044 right after the load of `measure-server start`. In thousandths of a core, heartbeats had 6.0, ZGC's director 5.3, the memory manager 2.3, young collections 1.3, and 20 other threads at most 1.0 each.
The director's 100 wake-ups a second have no option, and exceed the goal by themselves. Nothing was changed, since the goal needs both another collector and fewer heartbeats.

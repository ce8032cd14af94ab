# The late seconds of a swap under 2,001 clients

**Problem.** In `faults-sparse` on one quiet machine, steady load meets 2 / 5 ms, and the swap and the kill do not. Nobody had measured what their late lookups wait for.

**They wait for the load processes' JVMs, which discard their compiled lookup path at the first event of each kind while their cores are 80 to 88% busy.** That is not removed.

## Method

```sh
testing/benchmarks/run-scenario faults-sparse tls=true client_settings=bootstrap_timeout=120s generations=2 warm_up=25 echo_steps= 'steps=wait:10 swap kill:10'
```

A temporary script set each second's latency histogram beside each thread's `schedstat` and the JVMs' `-Xlog:deoptimization=debug,safepoint,gc,class+load`.
The machine had 32 AMD EPYC virtual cores: 14 for nine servers, and 12 for three load processes of 667 clients each. There were 16 runs of 742063ab with the scheduler group below. No lookup failed.

| Worst zone and window, ms | p90: range | p99: range; median |
|---|---|---|
| Steady | 1.33 to 1.70 | 2.7 to 3.7; 3.3 |
| Swap | 1.98 to 4.29 | 6.9 to 123; 22 |
| Kill | 4.1 to 9.8 | 16 to 74; 28 |

## What the late seconds have in common

| Second | Its p99, ms | Deoptimizations in the load processes | Their C2, % of a core |
|---|---|---|---|
| Steady | 2 to 6 | 0 to 1 | 0 to 5 |
| The first routing update | 19 to 206 | 48 to 183 | 36 to 163 |
| Most of the download | 3 to 6 | | |
| The flips | 6 to 21 | up to 72 | up to 154 |
| The kill | 21 to 92 | 95 to 144 | 38 to 164 |
| 4 or 5 s after the kill, when the server is back and transfers start | 22 to 98 | 37 to 127 | 133 to 349 |

Over the 16 runs, the p99 of the first update's second has a rank correlation of **0.92 with the load processes' deoptimizations, and -0.05 with the servers'** (256 to 346 in every run).
In the four worst runs one load process had a p99 of 187 to 244 ms in that second, and the other two 21 to 49. Each reads only its zone's servers, so that alone does not separate the two.

Under steady load the clients' I/O threads use 8.5 to 9.2 of the 12 cores, which is 63 to 68 us per lookup, and the senders 1.3. The 36 I/O threads wait 9 to 11 s per second for a core.
So little is left for interpreted code and its compilation. The profile is flat: cold caches for 667 clients, system calls, and two wake-ups per lookup.

A smaller run named the traps. The first update reached `RoutingView.tryRefresh` and `findTable`, Netty's cumulator and buffer types, and new record lengths in the JDK's `GHASH` and `GCTR`.
Later ones were in `LongObjectHashMap`, `SendWindow`, `LookupSender` and Netty's timer queue. Changing the routing code would remove only two of these.

| Guess | Result |
|---|---|
| 667 clients decode an update on the I/O threads | Wrong. In a profile of a swap, the routing thread had 3% of a load process's samples, and C2 31% |
| The servers compile download code | They do: about 0.75 cores for all nine in the first second. It was the same in good and bad runs |
| A burst before the pacer has a signal | Wrong. Transfers used 0.55 to 1.2 cores in the first second, no more than later |
| The delay line | It carries under 3% of the lookups in a swap's worst window. Its part in the kill, with 11%, was not isolated |
| Safepoints of the servers | Up to 28 ms in one server, in a few seconds of a run. Most late seconds had none over 10 ms |

The first run on each of two fresh machines also had a second cause. Transfers took 2.3 and 2.6 cores for a second, the loops waited twice as long as under steady load, p99 was 29 and 53 ms, and 14 and 23% of the lookups left their zone.
On the machine with 16 runs, the first needed 25 CPU-seconds for its transfers, and the others 14 to 16. Eight servers write to tmpfs, so the first use of the virtual machine's memory is the likely reason.

## Options

| Option | Result | Kept |
|---|---|---|
| One scheduler group for the pinned servers of a machine | Each server had its own session, and Linux applies nice values only within a session's autogroup. A thread at nice -10 beside two busy ones woke with a p99 of 0.10 ms in one session, and 3.5 ms across sessions. The scenario shows no gain: its one control run had a swap p99 of 17 ms | Yes. Runs on several machines still use one session per server |
| Three I/O threads per load process, in place of 12 | One run: 50 us per lookup, but each thread is 75% busy. p99 was 14 ms under steady load and 93 in the swap | No |
| That, with no speculation in any JVM (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | One run: 6 deoptimizations in the load processes in the first second, but the slower code left p99 at 31 and 47 ms | No |
| The server's inlining limits in the load processes | One run, partly with steal time: 6.3 and 16 ms | No |
| Four or six I/O threads with those options, compilers at a lower priority, and a sender that wakes every 200 us | **Not measured.** Two series failed through errors in their script: an invalid JVM option, and a counter that repeated the first variant 16 times | |

## A second swap, and JVMs with one client

Each run added a JVM with one client per zone, and repeated the swap and the kill. Three runs of e53b08c5 alternated with three of 8ed712de, whose load processes had five I/O threads in place of 12, so the two changes are not separated.
The first run had steal time. No lookup failed. The cells give p99 in ms, for the runs in order.

```sh
testing/benchmarks/run-scenario faults-sparse tls=true client_settings=bootstrap_timeout=120s generations=3 warm_up=25 echo_steps= single_client_processes=1 print_tables=true \
  load_java_options=-Dflipstore.client.threads=5 'steps=wait:10 swap kill:10:kill1 wait:10:between swap kill:10:kill2'
```

| Period | e53b08c5: worst zone and window | One-client JVMs, whole period | 8ed712de: worst zone and window | One-client JVMs, whole period |
|---|---|---|---|---|
| Steady | 12, 4.0, 3.6 | 8.3, 4.1, 4.6 | 3.7, 5.3, 3.5 | 3.1, 4.1, 3.4 |
| First swap | 52, 12, 11 | Both swaps: 12, 5.3, 5.2 | 42, 65, 57 | Both swaps: **4.4, 4.4, 4.6** |
| Second swap | 11, 7.2, 9.0 | | 17, 16, 9.7 | |
| First kill | 53, 56, 45 | 12, 13, 12 | 53, 111, 75 | 8.1, 11, 8.5 |
| Second kill | 20, 10, 15 | 7.5, 6.8, 6.0 | 6.3, 11, 8.1 | 3.7, 5.4, 4.8 |

- **Most of the cost is paid once per JVM.** The second kill has a third to a tenth of the first one's p99.
- **A JVM with one client, as a user has it, met 2 / 5 ms over both swaps in all three new runs** (p90 1.2 to 1.5), and in two of the three second kills. The first kill misses. Those JVMs share their cores with the packed ones.
- Five threads save a tenth of the clients' CPU time, but make the first swap's worst window worse, since each has less room for interpreted code. The scenario keeps the default.

Compilers at a lower priority, and the other senders, are still not measured.

## Against the goals

| Goal on one machine | Figure | Obstacle |
|---|---|---|
| No failed lookup in the swap and the kill | Met in 16 of 16 runs | |
| p90 under 2 ms and p99 under 5 ms in the swap | Missed: 1.98 to 4.29, and 6.9 to 123 | The recompilation above |
| The same in the kill | Missed: 4.1 to 9.8, and 16 to 74 | The same, twice. A third of one zone's lookups also take the 1 ms to another zone |
| Under 2% cross-zone in the swap | At most 0.2% in 15 runs, and 2.1% in the first | |
| One server: a swap adds at most 0.2 ms to p99 | Not measured again: 0.05 over 20 GB, 0.43 in the first window, and 0.33 for patches ([transfer-pacing.md](transfer-pacing.md#a-swap-of-20-gb-ac3abab5)) | That load process deoptimizes at its first update too ([swap-tail-causes.md](swap-tail-causes.md#the-first-window-is-deoptimization)) |
| A download costs two SHA-256 passes | Missed | [The parts alone](transfer-cost.md#the-floor) cost more |
| P3 on saturated servers | `LateLookupsTest.downloadMeetsAShortDeadlineWhileEveryLookupIsLate` holds the pacer at its minimum, and requires the file before a deadline of 10 s | It saturates the pacer's signal, and not the CPU. [One measurement](transfer-pacing.md#pacing-by-the-lookups-whole-delay) did that |

# The load generator and the checker

## Knowing what a version must contain
The checker must know the right answer for (table, version, key) in load processes on other machines, after rollbacks that
nobody asked for, and while the coordinators are down.

| Option | Problem |
|---|---|
| Generation = version number | A rollback publishes an old build under a new number |
| Ask the coordinator at each new version | Fails in exactly the fault tests that matter, and puts answers on hold meanwhile |
| Put the generation into each value | "Absent" has no value, and a 4-byte value has no room |
| **Keep the set of generations that agree with all answers so far** | Bounded number of generations (1,000) |

The last one won. The first present key reduces the set to one generation, and from then on a check regenerates one value.
`bench check` then intersects the sets of all processes and compares the result with the publish and build records. If the
very first answer of a version is wrong in a way that matches another generation, the later right answers are counted as
wrong instead: the count is off, but the run still fails.

Builds record their generation as an empty object in the bucket. A file per builder would have to be collected before a
publisher on another machine could start.

## Checking version order
Comparing callbacks in the order in which they run reports false regressions: a future that is already complete runs its
callback on the sender's thread, after later replies. Comparing only with the highest version at send time is sound, but
misses a late reply that the client should have retried. The checker uses the send-time floor, and also the delivery order
among callbacks that one client thread runs.

## Pacing
Delay from the intended to the actual wake-up, Poisson arrivals at 5,000/s, three alternating runs of 2,000 arrivals on a
busy 32-core virtual machine:

| Method | p50, µs | p99, µs | CPU of one core |
|---|---|---|---|
| `parkNanos` | 90-91 | 221-245 | 11-13% |
| `parkNanos`, timer slack set to 1 ns | 40-44 | 127-276 | 14-15% |
| Spinning | 0 | 9-20 | 100% |

Spinning would take half of a 2-core load machine from the client. The generator sleeps without timer slack, so every
reported latency, the echo baseline's included, contains about 40 µs of its wake-up time.

## A wrong first baseline
The first echo run showed a p50 of 426 ms on loopback. Netty does not wake an event loop for a `write` without a flush, so
requests waited for unrelated events. "Max send delay" was 3.8 ms, which ruled out the pacing at once.

## A run that did not end
One small `bench swap` run of about 75 had not ended after 15 minutes, and left no thread dump. Reading the code gave two
candidates. Both are fixed, and neither is confirmed as the cause.

- The reporter thread was stopped by an interrupt alone. HdrHistogram's `Recorder` clears an interrupt that arrives while it
  waits for a writer, and a run ends on a whole second, which is when the reporter reads the recorders. `close` then joins
  the thread forever. The threads now check a flag, and `LoadGeneratorTest` clears the interrupt deliberately.
- A publish that waits for admission, or a blocked swap, printed nothing for up to two hours. The reason is now logged
  once a minute.

The old code did not hang in 2,925 start-and-stop cycles of the load generator on four contended cores, nor in 50 small
swap runs. Five of those reached the 100 s limit of the experiment on an overloaded machine, all after printing their report.

A later search did not find the cause either. It read the benchmark, the load generator, the echo baseline and the local cluster's shutdown, and saw no further wait
that could not end. Ten small runs on three cores, with a thread dump ready at 100 s, ended in 32 to 39 s. That is too few to show a fault of one run in 75.

## Whether the generator limits a JVM with many clients
With 2,001 clients the generator's cores were saturated in every swap of `faults-sparse`, so the generator itself was suspected. One load JVM with 667 clients,
TLS and 10,000 lookups/s was profiled through a swap with JFR's CPU-time sampler, once, on four cores (1,657 samples of Java threads).

| Work | Share |
|---|---|
| The clients' I/O threads, two thirds of it sending and polling | 79% |
| `getAsync` on the sending thread, mostly waking an I/O thread | 12% |
| The generator: drawing keys, checking answers and reporting | 4% |

In the swap, the compilers of all JVMs took more of the machine (41% until 90% of the files had arrived) than the clients (15%) and the generator's threads (3%).
So a cheaper generator could gain 4% at most, and it was left alone. A JVM with one client shows what the sharing costs, so the runner now reports such JVMs separately.

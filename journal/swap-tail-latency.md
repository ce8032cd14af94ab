# Keeping a swap out of the latency tail

**Problem.** A download competes with lookups for the disk, the network and the CPU. Which of the countermeasures earn their code?

Two set-ups were used, both described in earlier-measurements.md: *dense* (12 servers on separate machines) and *small* (2 servers
on one 8-core machine). Figures are the p99 of the worst 10-second window, in ms.

## What the test network can show

The first dense run had an echo p50 of 3 ms. I guessed that the load hosts' tunnel was saturated, but at 500 requests/s per
host the p50 was still 2.8 to 3.3 ms. I then guessed at the wake-up latency of idle virtual CPUs and kept them busy with
idle-priority loops; p99 got worse (10 to 108 ms against 6 to 28). So the dense runs can only compare lookups with an echo
sent at the same time, and a swap with the steady windows of the same run. The steady p99 drifted from 7 to 17 ms between runs.

## Transfers

One dense run each, one swap of 3 GB per server, in this order:

| Design | MB/s per transferring server | Steady | Swap | Ratio |
|---|---|---|---|---|
| Turns; unpaced, buffered writes and reads | 148 | 7.4 | 15.0 | 2.03 |
| Turns; fixed pace, direct | 132 | 8.0 | 9.3 | 1.16 |
| Turns; adaptive pace, direct (the default) | 139 | 7.1 | 10.4 | 1.47 |
| The default, on ZGC | 140 | 10.6 | 12.0 | 1.13 |
| The default, Zipf keys | 130 | 10.6 | 11.3 | 1.07 |
| No turns, half the rate | 79 | 12.7 | 18.2 | 1.43 |
| Control: no turns, unpaced, buffered, no hedging | 96 | 16.9 | 27.1 | 1.61 |
| The default again; its second swap was cut off by the end of the run and counts as steady | 138 | 10.9 | 15.7 | 1.44 |

Small runs, alternating on one machine per row:

| Design | Swap | The default in the same series |
|---|---|---|
| No turns, unpaced, buffered writes | 13.5, 13.2 | 1.7, 1.1 |
| The same with no hedging | 11.9, 17.3 | 3.4, 7.7, 4.7 (a noisy machine) |
| Fixed pace | 2.7, 4.9 | The same series |
| No turns, half the rate | 2.5, 4.7 | The same series |

- **Pacing with direct writes** is the one large gain: 8 to 12 times on the quiet machine.
- **The control did not reach 200 ms.** In the dense runs the network limited an unpaced download to about the paced rate,
  and 16 GB of memory held all data, so no page cache was flushed. Under a memory limit it reached 18 to 48 ms (docs/performance.md at `7d77f60`).
  This disk takes about 2 GB/s, so that transfer lasts only a quarter of a window.
- **Adaptive against fixed** shows no difference beyond the noise. Adaptive stays the default because it equals fixed until reads
  take over 2 ms, which a slower disk would cause. Three later pairs at a 2 GB/s limit did not separate them either, except for one slow run of fixed.
- **Turns against half the rate** is not decided by these runs: 1.43 lies inside the default's spread, and the small set-up has
  one disk, so steering cannot help there. Swap time was about equal (62 s against 55 to 68). Turns stay because they keep
  lookups off a writing disk at no cost in time.

## Deletion

`iostat` beside a 12-server run showed the second swap's worst window coming after its downloads: servers discarded 4.4 GB/s, and the
mean read took 2 ms instead of 0.14. I had guessed that freeing a byte costs 1/16 of writing one. With online discard it costs about half.
The benchmark also counted much of that time as steady, because deletion starts when the old version is retired; it now waits for the deletion.

fio reading 3,400 blocks/s beside one file that is truncated and synced in steps, one run each:

| Step; MB/s freed | None | 8 MiB; 1,280 | 8 MiB; 320 | 2 MiB; 320 (chosen) | 512 KiB; 320 | 2 MiB; 80 |
|---|---|---|---|---|---|---|
| Read p99 | 0.21 | 1.22 | 0.82 | 0.53 | 0.35 | 0.34 |

512 KiB steps need four times the journal commits, and 80 MB/s would take 15 minutes per group for 70 GB.

## What is left: halted virtual CPUs

Paced writes raised fio's read p99 by only 0.12 ms, yet a swap doubled the p99 of lookups. I suspected the JIT compiler, the collector
and the disk. One small run each, with 16 million keys; the ranges are of one-second windows during the first swap's downloads:

| Variant | Steady | Swap | A socket round trip in C, at the same time |
|---|---|---|---|
| Default | 0.7-1.4 | 1.1-3.4 | 0.2-1.3 |
| 50 s of warm-up | 0.8-1.8 | 1.5-3.5 | 0.3-1.8 |
| C1 compiler only | 0.9-1.7 | 1.6-3.0 | 0.4-1.0 |
| SerialGC with a 700 MB young generation | 0.8-1.5 | 1.6-4.1 | 0.3-1.8 |
| Hot keys, so few disk reads | 0.5-1.8 | 1.4-3.7 | 0.3-3.1 |
| On 8 cores, each kept awake by an idle-priority loop | 0.4-0.6 | 0.4-0.6 | 0.2-0.3 |

All three suspects were innocent. A lookup wakes four or five threads, and each wake-up of a halted virtual CPU waits for the host's
scheduler, which is busier during a swap. The last variant changed both the core count and the halting. On the dense machines the same loops had made
things worse, for a reason that I did not find. Polling in the server alone would leave the client's and the
interrupt's wake-ups, so it is left to the machine's configuration.

The loops also spoiled `compare-swap-settings`: downloads ran at 91 MB/s whatever their limit, and p99 was 4.4 and 5.2. `local start` gives each
node its own session, and with scheduler autogroups the idle policy does not yield across sessions. Those runs are not in the docs.

## Hedging

| Setting, small runs on one machine | Swap | Extra requests |
|---|---|---|
| No hedging | 3.4, 1.2 | 0 |
| Budget 4% (the default) | 0.7, 2.1 | 0.2%, 1.4% |
| Budget 10% | 1.0 | 0.5% |
| Delay of at least 2 ms (another machine; the default there: 1.7, 1.1) | 2.2 | 0.1% |

With one disk and no fault, these are within the noise. Hedging shows when one machine is slow: in the fixed-pace dense run the
echo, which does not hedge, had an overall p99.9 of 53 ms, and lookups 13 ms.

## Garbage collector

G1 with a 2 ms pause goal paused a 4-core server for 2 to 5 ms per young collection and 14 ms for a remark. Hedging hides most of that:
small runs gave 2.1 and 0.9 with G1, 1.1 and 1.5 with ZGC, and 2.6 with SerialGC. ZGC is the default for servers and gateways
because a gateway, or a zone with one group, has nothing to hide a pause. The choice rests on the pause log, not on a measured p99 gain.

## Warm-up

A server sends 20,000 lookups to itself before it listens. With a cold load generator too, the worst one-second p99 at the start
was 7.6 and 12.0 with the warm-up, and 17.2 and 23.2 without. A flip needs none: the dense runs with uniform keys are almost all cache misses.

## Not measured by itself

Event loops ask Linux for a 100 µs time slice, so that they preempt compiler and transfer threads on small machines.

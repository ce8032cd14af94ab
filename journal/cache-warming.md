# Warming the record cache before a flip

**Problem.** A flip emptied the cache at once. Where the disk alone could not carry the load, lookups failed until it had refilled.

The canary's sample was too small to serve as the list of hot keys, and a second list would duplicate the cache. So the warmer scans the
cache itself, and the two share only `KeyProber`. A warmed entry gets its source's frequency and displaces only less frequent entries.

Figures are from `measure-cached-flip` on 8-core virtual machines.

| Step | Result at 100,000 lookups/s of 200,000 records |
|---|---|
| One blocking reader (`ed53710`) | Swap p99 0.56 ms against 0.36, but the flip waited its whole 30 s |
| Four readers, halving their rate after a 10 ms read and adding a tenth per second | Still 30 s. Wrong guess: that slow reads are rare. Outliers held the rate at its minimum |
| **The same, doubling per second** | The swap takes 17 to 19 s. p99 1.8 to 2.5 ms, against 0.4 to 1.4 when steady |

That disk could almost carry the load, so the release only reached 2 to 32 ms there. With the disk limited to 20,000 reads/s, and 60,000
lookups/s of 100,000 records, in alternating runs:

| | Failed lookups | Worst swap p99, ms | Worst steady p99, ms |
|---|---|---|---|
| `1a36fec` | 110,195; 113,582; 114,298 | Over every limit | 14.8; 13.4; 16.0 |
| With warming | 0 | 13.2; 25.9; 2.2 | 1.6; 2.9; 1.9 |

The goal of 1.25 times the steady p99 held in one run of three. The cause of the others was not isolated. One candidate is that the
warmer finds a rate-limited disk's limit only by reaching it.

## Repeating hits in place of scanning the cache

**Problem.** Under Zipf load every swap waited the full 30 s. The scan loaded every cached key, also those that were requested once, and held
the flip until it had finished, whatever the disk could carry.

| Option | Outcome |
|---|---|
| Estimate the disk's capacity from its latency | Not built. A throttled disk is fast until it reaches its limit |
| A setting for the disk's capacity | Not built. It has no safe default |
| Scan only frequent entries | Not built. Frequencies saturate at 7, so they do not give the rate of the remaining misses |
| **Repeat the live cache hits in the new version** (`63dbf23`) | Chosen. Hot keys come first, each file is warmed from its arrival, and the reads are those that a flip would add. A flip waits only while the warmer omits more than 1,000 reads/s |

Three details failed first. These are single runs on a loaded machine, so they do not show each change's gain by itself.

- Lowering the rate after the warmer's own slow reads gave 8.0 and 0.2 s of warming in two swaps. One slow read cannot tell a saturated disk
  from an outlier. The rate now follows the share of lookups whose read takes over 2 ms, against that share before the swap.
- A tolerance of 0.2% of lookups delayed 0.67% in `WarmingRateTest`'s model of a throttled disk. With 0.1% it is under 0.5%.
- Dividing the allowance evenly among 20 tables gave 6.1 s of warming. Since `aa3d4f6` the server's total must exceed it too: 1.9 to 2.5 s on a quieter machine.

Three alternating runs of `run-scenario SCENARIO servers=CHECKOUT echo_steps= generations=2 preloaded_generations=1 'steps=wait:10 swap'` on one
32-core virtual machine. `swap-zipf` also had `keys=10000000 server_cores=3 load_cores=2 warm_up=12`. The scenarios ran at the same time on separate cores
(8, 14 and 10), and the first and last shared a disk. No lookup failed.

| Measure | `8320343` | `aa3d4f6` | Goal |
|---|---|---|---|
| `swap-zipf`: publish to live without the download, s | 34.7; 34.9; 34.7 | 4.0; 4.2; 4.3 | 5: met |
| Its warming, s | 30.1; 30.1; 30.0 | 0; 0.1; 0 | |
| Its download, s | 1.7; 1.7; 1.2 | 5.2; 5.1; 5.6 | |
| Its p99, steady / swap, ms | 2.70 / 2.14; 3.84 / 4.58; 0.72 / 2.06 | 0.83 / 2.24; 1.04 / 2.66; 2.62 / 2.53 | |
| `swap-tables`: the last of 20 tables, without its download, s | 34.0; 37.3; 18.3 | 9.5; 9.5; 10.5 | 10: met in two runs of three |
| Its warming, s | 27.2; 30.0; 12.3 | 2.6; 2.0; 3.3 | |
| Its swap p99, ms | 110; 440; 176 | 63; 449; 61 | |
| `cached-flip`: p99, steady / swap, ms | 0.76 / 1.20; 0.72 / 1.17; 0.78 / 1.10 | 0.60 / 1.14; 0.49 / 1.06; 0.47 / 1.16 | |
| Its ratio | 1.58; 1.61; 1.42 | 1.92; 2.16; 2.46 | 1.25: missed |
| Its warming, s | 10.9; 10.8; 10.9 | 11.9; 11.8; 11.8 | |

The slower download comes from pacing by deadline, and gives warming more time.

**The miss in `cached-flip`.** The swap's p99 is level with the release's, and the steady p99 is lower, so the swap adds more: 0.55 to 0.69 ms against 0.33 to 0.44.
In a run on another machine the windows had 0.16, 0.51 and 0.17 ms. The second holds the publish, the download and most of the warming, and the third holds the flip.
So the flip itself is within the goal. The cause in the second window was not isolated. One candidate is that up to eight loader threads start together on the server's four cores.
One run with at most three threads warmed as fast, but the machine was too loaded to judge its tail, so that change was not kept.

**The tail in `swap-tables`** is far over the limit in both releases. Twenty JVMs start at once on the cores that the servers and the generator use, which is the
likely cause. It was not isolated either.

## The other waits of a swap

| Wait | Time | Decision |
|---|---|---|
| Start of the command, and checks | 1.0 s; 2.6 to 3.6 s for 20 commands at once | Kept |
| Admission and the publish record | At most 0.1 s | Kept |
| An idle server's next heartbeat | By its setting, at most 0.5 s in a small fleet. It counts as download | Kept: it bounds the leader's load |
| Soak time | 3 s | Kept: it is the canary check |
| A heartbeat round trip after each zone's flip | 0.5 to 0.7 s for three zones | Kept: the leader hears from one zone before the next flips |
| Drain | 0.5 s | It now runs during the last zone's observation (`31affe2`). With one zone, canary and drain fell from 3.5 to 3.0 s |

## Reading through io_uring

**Problem.** The miss in `cached-flip` lies in the warming phase. Samples of `/proc/PID/task/*/schedstat` showed what the server's threads did in each second of it.
The loader threads slept and woke for every read, and the lookup loops waited behind them. These are single runs with three server cores on a shared machine, in ms per second.

| Loader | Its CPU time | Run-queue wait of the lookup loops; about 10 before the swap |
|---|---|---|
| Up to eight threads with blocking reads | 430 to 700 | 200 to 330 |
| The same with `SCHED_BATCH` | 420 to 580 | 170 to 230 |
| **One thread that submits groups of 16 reads to io_uring** (`bb745ff3`) | 140 to 230 | 15 to 70 |

The threads remain for servers without io_uring. Three alternating runs of `run-scenario cached-flip echo_steps= generations=2 preloaded_generations=1 warm_up=18 'steps=wait:10 swap'`
on a dedicated 32-core machine, with two other scenarios on other cores:

| Measure | `7ab0415a` | `9d6fe0f3` |
|---|---|---|
| The server's peak CPU use | 148%; 147%; 151% | 107%; 107%; 106% |
| p99, steady / swap, ms | 0.70 / 1.20; 1.30 / 1.25; 0.64 / 1.18 | 0.67 / 1.31; 1.06 / 1.15; 0.60 / 1.13 |
| Ratio | 1.72; 0.96; 1.85 | 1.95; 1.09; 1.89 |
| Warming, s | 11.9; 11.8; 11.9 | 11.8; 11.9; 11.8 |

**The goal is still missed, and the guess that the loaders set the p99 was wrong.** The change stays because it saves 0.4 cores.
The remaining run-queue wait peaks in the first second of a process's first swap, when the C2 compiler runs for 270 to 630 ms, and again at the deletion, which scans the cache twice.
Every run above measures a first swap. These peaks are candidates, and the cause was not isolated.

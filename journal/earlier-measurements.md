# Earlier measurements

docs/reference/performance.md has the current figures. This file keeps the earlier ones: first those of `3baf3cd7`, then those of release 0.2.0, and then those from before it.
In the second part, "the release" is 0.1.0 (`1a36fec`), and the commands are those of commit `8320343`.

# Measurements of 3baf3cd7

The commands are arguments of `run-scenario`.

## Comparison with release 0.2.0

Each figure is the median and range of three alternating runs. The three scenarios ran at the same time on separate cores of one 32-core AMD EPYC machine.

| Scenario | Measure | This release | Release 0.2.0 | Goal |
|---|---|---|---|---|
| Swap | p99 before the swap | 0.70 ms (0.62 to 1.88) | 0.65 ms (0.62 to 0.81) | |
| Swap | p99 during the swap, deletion included | 1.37 ms (1.10 to 2.06) | 2.24 ms (2.18 to 2.29) | 0.2 ms more than before it |
| Swap | Download rate at the default settings | 100 MB/s | 992 MB/s (954 to 1,022) | |
| Skewed load | Time from `publish` to live, apart from the download | 4.2 s (4.0 to 4.2) | 34.6 s (34.5 to 34.9) | 5 s |
| Congested link | Lookups that failed from 10 s after the dip | None | 88% | None |
| Congested link | p99 from 10 s after the dip | 0.87 ms (0.83 to 0.89) | Among the failures | 1.5 times the 2.9 ms of a TCP echo |
| Congested link | Lookups that failed in the 10 s from the dip | 0.9% (0.1 to 6.8%) | 90% | |

- **Swap** is `swap keys=50000000 'steps=skip:4 wait:20 swap'`. One four-core server answers 25,000 uncached lookups per second while every value of a 2.5 GB table is replaced.
- **Skewed load** is `swap-zipf keys=10000000 disk_servers=`. The time includes 3 s in which the coordinator checks the new version.
- **Congested link** is `congested-link server_cores=4 load_cores=4 node_settings=lookup.threads=1 warm_up=20`. Six hundred clients share a link with 50% spare capacity, whose capacity dips to half of the load for one second.
  Release 0.2.0 was already failing before the dip. In one run of this release, a queue formed before the dip and raised the p99 to 451 ms, with no failed lookup.

## 2,001 clients on separate machines

Nine four-core servers, with one copy in each zone, answered 54,000 uncached lookups per second. Each column is one run of `sparse-clients keys=10000000`.
The network was a slow tunnel and the machines had up to 33% steal time, so the figures are meaningful only beside the TCP echo, which only returns each request.

| Period | p99 with TLS | p99 without TLS | Goal |
|---|---|---|---|
| TCP echo, which never uses TLS | 14.5 ms | 17.9 ms | |
| No fault | 19.6 ms | 24.1 ms | 1.25 times the echo |
| One server stalls repeatedly. | 23.2 ms | | 1.5 times that without a fault |
| One server's disk is slow. | 32.5 ms | | The same |
| One server is killed and restarts. | 30.3 ms | | The same |

No lookup failed. The run with TLS also included added delay, packet loss, a server that was cut off and a zone that was cut off. Their latency was not measured.

# Measurements of release 0.2.0

Every figure is measured unless it says otherwise, on shared virtual machines whose speed varies by up to a factor of two; compare
only within a table. Load is open loop, latency runs from the intended send time, and every answer is checked.
[Running benchmarks](../docs/internals/benchmarks.md) describes the tools. [Sizing](../docs/reference/sizing.md) extrapolates from these figures.

## 30 servers with one copy per zone

2 billion keys (101 GB) in 20 tables on 30 four-core servers, with TLS and default settings. 24 clients send 500,000 Zipf lookups/s,
30% for absent keys. One run each, with `testing/benchmarks/multi-host/scenarios/thirty-servers.sh`.
The first two rows ran on other machines than the rest. The network is a tunnel that uses the machines' cores. A TCP echo on it misses the latency limits, so
**this run cannot show them**. Latencies are the p99 of the worst 10-second window and zone, in ms.

| Swap | Commit | Time until all tables are live | Lookups: steady; swap | Echo: steady; swap | Failed lookups |
|---|---|---|---|---|---|
| 8% of rows changed; 17.7 GB downloaded, 304 GB staged | `dcd56fe` | **79 s** (goal: 45) | 20; 38 | 19; 24 | 0 |
| The same at 1 million lookups/s | `dcd56fe` | 144 s | 365; 350 | 375; 385 | **4** of 252 million |
| 8% changed; a server and the leader killed for a minute, a disk limited to 2,000 operations/s | Before `4fa34da` | 160 s | 34; 43 | 32; 33 | 0 |
| No patches; all 304 GB downloaded | Before `4fa34da` | **162 s** (goal: 120) | 34; 48 | 32; 40 | 0 |
| 8% changed, with one zone's servers killed | `6cdd892` | 204 s until the other zones flipped | 36; **76** | 34; 40 | **2** of 351 million |

None of 1.1 billion answers was wrong. In the first row, the swap p99 is **1.9 times** the steady p99 (goal: 1.15), 6% of answers crossed
zones (goal: 1%), and servers downloaded about 0.1% more than the replicas need. The last three rows predate the pacer's tolerance of stalls.
No larger fleet has been measured on this code.

![Lookups and the echo through the swap of the first row](images/swap-latency.svg)

## Faults and overload with one copy per zone

`testing/benchmarks/measure-tail`; single runs, every answer checked, none wrong. Not confirmed on separate machines.

One 32-core AMD EPYC VM, 9 servers at 15,000 uncached lookups/s each (eight with files in memory), continuous swaps. Worst window and zone, p90 / p99 in ms; no echo ran beside it.

| Fault | 9 clients | 2,001 clients |
|---|---|---|
| None | 1.98 / 5.89 (0.5% cross-zone, 3.6% hedges) | 19 / 91 |
| Disk gives a quarter of the reads | 2.26 / 8.38 | 90,000 failed |
| Replies 12 ms late | 2.78 / 8.06 | 61 / 303 |
| 5% packet loss | 1.89 / 5.31 | 26 / 114, 26 failed |
| Stalls of 12 ms in every 50 | 1.98 / 5.89 | 17 / 83 |
| Cut off; killed | 1.67 / 5.06; 1.73 / 4.35 | 76,121; 73,199 failed |

With 9 clients no lookup failed, and every fault stayed within 1.5x of no fault, but the absolute limits were missed even without a fault. With 2,001 clients the goal is missed; the run used 20 cores on average, set-up included.
At 4,000 lookups/s per server, 2,001 clients still lost lookups (slow disk 16,264; kill 6,369). Without the 1 ms delay line, on a quieter host, they lost none, with p99 7.5 (no fault), 4.9 and 11.6 ms. So the delay line is the probable cause, which is not proven.
With every replica cut off, a gateway returned errors in 2.8 to 4.0 ms from 0.5 s on.

Noisy 8-core VMs that also ran the load. Goodput is relative to a 3-second closed-loop run, which varied by 2x when CPU-bound.

| Goodput | 200% | 300% | Batches of 100: 200%; 300% | 200%, 10 ms timeout |
|---|---|---|---|---|
| Disk-bound, 9 clients | 88% (an earlier build 105%) | 64% | 107%; 114% | 82% |
| CPU-bound, 9 clients | 116% | 133% | 79%; 81% | 153% (an earlier build 39%) |
| Disk-bound, 600 clients | 57% | | 37% | 23% |
| CPU-bound, 600 clients | 128% | | 31% | 51% |

Requests per lookup were at most 0.94, except 1.20 in the last cell. Lookups still failed one second after the overload in 8 of the 16 runs.
Small-key p99 was 69 and 121 ms beside 4 and 64 readers of 16 MiB values (82% of the 64 readers' calls failed), and 14 and 28 ms beside 1 and 4 readers of 10,000-key batches: all misses.
One reader's 130 `getAll` calls of 10,000 keys of 1 KiB, and 539,526 GETs from 100 pipelines of 1,000, had no error.
Two groups per zone (`GROUPS_PER_ZONE=2`), two alternating pairs on a noisy VM, are inconclusive. No-fault p99, release then current: 23.6 and 24.3 ms; 4.7 and 8.0 ms. In the noisier pair, cross-zone answers rose from 0 to 6.9%.

## Staging under load

One server with its own disk and no other replica answers 25,000 lookups/s, with default settings except that the record cache is off. The bucket is in memory.
32-core AMD EPYC virtual machine, three runs of 3 GB at `dcd56fe`. The host was noisy in the first two runs and quiet in the third.
Latencies are those of the worst one-second window, in ms.

`STAGED_KEYS=60000000 CHANGED_PERCENT=8 testing/benchmarks/measure-staging MEMORY_DIR DISK_DIR default`

| Phase | MB/s | p90 | p99 | Server CPU, s/GB |
|---|---|---|---|---|
| Steady | | 1.8, 1.1, 0.6 | 5.7, 3.7, 3.3 | |
| Full download | 886, 457, 1,259 | 2.9, 3.0, 2.0 | 6.2, 6.2, 5.3 | 1.6-2.0 |
| Patch, 8% changed | 630, 540, 856 | 2.6, 2.4, 1.5 | 7.5, 6.8, 6.8 | 1.4-1.7 |

No lookup failed. **1.4 GB/s and the latency limits are missed.** In three runs at `84bc45e`, each after `measure-write-roofline DISK_DIR 1 '^1m, depth 1'`,
full downloads reached 57 to 86% of fio's rate and patches 70 to 93%; the goal is 80%.
With TLS, on 8 cores shared with the bucket, a full download reached 352-527 MB/s against 592-776 without (160-211 on a noisy machine).

## Swap tail between machines

Two 4-core servers, one per zone; one of them answers 17,000 lookups/s from another machine (`multi-host/scenarios/pacing.sh`). Every value changes. Windows are 5 s.

| Setting | MB/s | Worst swap p99 over worst steady p99 |
|---|---|---|
| Default | 136, 146, 111, 137 | 2.7, 1.7, 2.3, 2.3 |
| `transfer_rate=40MB`, one earlier run | 39 | about 1.0 |

**1.15 is missed.** The network is a tunnel that uses the server's cores, and the tail also rose with the partitions in memory, so disk writes are not the cause.

## Restart

`testing/benchmarks/measure-server-restart DIR 20 12288` and `DIR 200 1`; 8-core virtual machine, cold page cache, from the kill to readiness, three runs. The goal is 15 s.

| Files | Seconds | Descriptors (limit 20,000) | Peak memory |
|---|---|---|---|
| 20,488, with the indexes of 6 TB in sparse files | 10.5-12.0 | 6,700 | 2.7 GB |
| 82,001 tiny files in 200 tables | 12.6-13.1 | 10,141 | 1.3 GB |

## Patches

Bytes that a real server downloads, in percent of the bytes that it stages. 5 million records, one run per cell. Half of the
differing rows have a new value, and a quarter each is added and removed (at 40%, 6.25% each). Goal: 10 at 8%.

`testing/benchmarks/measure-patches DIR 5000000 'binary tiny hex uuid base64 mixed' '0 1 8 15 40 100'`

| Rows that differ | 0% | 1% | 8% | 15% | 40% | 100% |
|---|---|---|---|---|---|---|
| binary | 0.8 | 1.4 | **5.8** | 10.2 | 27.0 | 100 |
| tiny | 2.5 | 3.2 | **7.8** | 12.2 | 26.6 | 100 |
| hex | 1.0 | 1.6 | **5.6** | 9.6 | 24.3 | 100 |
| uuid | 1.0 | 1.5 | **5.4** | 9.2 | 22.8 | 100 |
| base64 | 0.8 | 1.4 | **5.7** | 10.0 | 26.5 | 100 |
| mixed | 0.3 | 1.1 | **5.3** | 10.2 | 30.9 | 100 |

Builder: median (range) of five alternating pairs on an 8-core AMD EPYC virtual machine, with the blob service and temporary files in memory.
`testing/benchmarks/run PatchBuildBenchmark CONFIG 30000000 BINARY 8 100` (100000000 TINY, 8000000 MIXED)

| | Goal | binary | tiny | mixed |
|---|---|---|---|---|
| Added CPU at 8%, s/GB | 4 | 2.5 (2.1-4.5) | **4.8 (2.3-6.5), missed** | 3.6 (2.7-4.7) |
| Added build time when every value changes | 10% | 3% (0-5) | -4% (-15 to 4) | 2% (1-13) |

Server, at 8% (`testing/benchmarks/run PatchCodecBenchmark 8 BINARY TINY`; `measure-patches DIR 60000000 binary '8 100'`; no lookups):

| | Goal | Measured |
|---|---|---|
| Apply and verify, in memory, s/GB (0.70 is SHA-256) | 1 | binary 0.85; **tiny 1.11, missed** |
| The whole server process while it stages, s/GB | | 1.7-2.4, of which about 1.3 applies and verifies: **missed**. A full download takes 1.9-2.1 |
| Staging rate, files in memory (32 cores) | 1.4 GB/s | 2.0-2.3 |
| Staging rate, own disk (8 cores) | or 80% of the roofline | 0.72-0.98, where `dd` reads and writes 0.71-0.93 at once. A full download from loopback: 1.15-1.30 |

When every value changes there is no patch, so servers pay nothing.

Build speed without upload: 29 million 50-byte records/s on 16 cores (25.9-29.7; `testing/benchmarks/run BuildBenchmark 150000000`).

## Server CPU per lookup

`testing/benchmarks/compare-peers DIRECTORY`: 50 loopback connections, no TLS, uniform keys, every answer checked. AMD EPYC virtual
machines, on which the release costs about twice what it did in its own measurements; compare only within a table.

| Uncached lookups at 17,000/s, four loops, 32 cores, three alternating runs | CPU per lookup, us | p99, ms |
|---|---|---|
| The release's read path (`be1e35a`) | 76, 72, 59 | 0.83, 0.85, 0.48 |
| `e10d9ec` | 45, 45, 43 | 0.61, 0.53, 0.78 |

That is 0.63 of the cost; the goal of half is missed. Three quarters of it is in the kernel. On a noisy host all loops stay in use and
the gain disappears (73 against 76 us; 67 to 95 for `e7dca5a`, which was not measured on a quiet host).

Peers, at `276ab0e`, on a noisy 8-core machine, one thread each: CPU us per lookup, median (range) of three alternating rounds.
Kvrocks has all 40 million records in the page cache; Flipstore reads the disk.

| Workload | Flipstore | Peer | Floor |
|---|---|---|---|
| Uncached, saturated | 25.1 (23.5-25.4) | Kvrocks 50.2 (45.1-56.3) | Echo plus fio 19.6 |
| Uncached, pipeline 16 | 15.5 (15.2-20.1) | Kvrocks 28.6 (23.4-35.0) | 9.9 |
| Uncached, 17,000/s, up to four loops | 67 (54-75), p99 3.3 ms | Kvrocks 46 (45-46), p99 8.9 ms | Echo 21 |
| Cached | 12.8 (10.6-14.4) | Valkey 13.0 (11.6-13.2) | Echo 10.6 |
| Cached, pipeline 16 | 1.29 (1.07-1.78) | Valkey 1.36 (1.32-1.75) | Echo 0.76 |

Saturation reaches 78% of the floor's rate; the goal was 90%. Twice Kvrocks holds only at the median without pipelining, and the cost at
saturation is no lower than the release's. There is no lead over Valkey.

## A flip when the load depends on the cache

`RATE=60000 KEYS=100000 testing/benchmarks/measure-cached-flip`: one server, 8 cores, disk limited to 20,000 reads/s, a swap and a
rollback, 5-second windows, three alternating runs.

| | Failed lookups | Worst swap p99, ms | Worst steady p99, ms | Swap, s |
|---|---|---|---|---|
| `1a36fec` | 110,000 to 114,000 | Over every limit | 14.8, 13.4, 16.0 | 4 |
| `276ab0e` | 0 | 13.2, 25.9, 2.2 | 1.6, 2.9, 1.9 | 15 |

The goal of 1.25 times steady held in one run of three.

## Client CPU per lookup

`testing/benchmarks/measure-client-cpu`: four loopback servers, 8 cores, three alternating runs; without the load generator, JIT and GC.

| Lookups/s | Calling thread, us | Event loop, us | The same for `1a36fec` |
|---|---|---|---|
| 250 | 28 to 33 | 184 to 187 | 31 to 40; 200 to 206 |
| 25,000 | 2.6 to 2.8 | 28 to 30 | 2.7; 25 to 30 |

## Metadata at the partition counts of 20 TB

Real processes and tiny files, 2,048 partitions per table, on six 8-core AMD EPYC virtual machines with a tunnelled network, without
TLS. The three coordinators and the clients share one machine. One run per column; the first spans several commits, and its probes ran
during rebalancing. `testing/benchmarks/metadata/measure-metadata prepare DIR 200 30 1 2 HOST...` (`20 300 2 2`).

| | Goal | 200 tables, 30 servers, 3 copies, up to two versions | 20 tables, 300 servers, 6 copies, one version |
|---|---|---|---|
| Commits over 50 ms | None | **10 of 8,737 in a swap**, under 100 ms; one after a failover under 250 ms | 0 of 10,356 in a publish |
| Failover, to the first answer | 5 s | Killed 2.3-3.7 s (4 times), paused 4.9 s (once) | 1.9-2.1 s (3 times), 3.6 s (once) |
| The same, until all servers are live | | Killed 3.9-5.7 s, paused 9.3 s | 3.0-4.1 s, 6.4 s |
| Client ready: in a new JVM; a second one | 1 s | **1.46-1.48 s**; 0.18-0.29 s | **1.20-1.30 s**; 0.10-0.13 s |
| Routing snapshot | | 4.9 MB | 0.6 MB |
| Slowest ping while its loop sends one: median, maximum of 40 | 1 ms | **1.2, 7.3 ms** (0.6, 4.1 without) | 0.5, **11.8 ms** (0.3, 1.5 without) |
| Leader cores: publishing; the 10 s after a failover | 1 | **1.1-1.4; 2.4-3.4** | **1.2; 2.4-4.1**. Idle 0.3 |
| Live heap: leader, client, server | | 123, 12, 249 MB | 49, 5 MB, not measured |
| Descriptors: leader, server | | 225; 10,126 under a limit of 20,000 | 506; not measured |
| Lookups | | 1.5 million checked, none wrong or failed | Not checked |

Three versions were not run at these sizes. 1,002 server processes on five such machines ran out of CPU and memory, and
**did not finish their first publish**.

## Datasets

`testing/benchmarks/snapshot/measure-snapshot`: chains of two cached lookups on loopback, plain and in a snapshot alternately, closed loop, every answer checked. Three runs on one 8-core AMD EPYC virtual machine with two servers.

| | Two plain lookups | Added by the snapshot | Goal of under 5% |
|---|---|---|---|
| `readSnapshot`, median latency | 371 to 463 us | 0.2 to 0.5% | Met |
| `readSnapshotAsync`, client CPU per chain with 256 in flight | 3.5 to 5.2 us | 0.6 to 0.9 us (16 to 22%) | Missed, probably because of the extra futures |

The fault simulation passed 100,000 seeds with a dataset of three tables (seeds 11,000,000 to 11,099,999; the command is in [correctness](../docs/internals/correctness.md#the-simulation)).

## Latency reports

On an 8-core AMD EPYC virtual machine that also ran the cluster. The command is `testing/benchmarks/measure-reports MODE`.

| Mode | Measure | Result |
|---|---|---|
| `record` | Recording one call, 1 or 200 tables | 24-39 ns in six runs: about 2% of a saturated client's CPU time per lookup |
| `volume` | Reports to each coordinator with 2,001 clients, 200 tables and 9 servers | 149 kB/s in one run. The leader counted all 800,886 calls, including the 122,592 that failed on the overloaded machine. Its `/metrics` had 2.9 MB |

Four servers per zone forward reports, so 1,000 servers should give about 200 kB/s; that is extrapolated. End-to-end comparisons (`cpu`) varied
by a factor of two and do not resolve the cost. With 2,001 clients in one overloaded JVM, p99 was 46-51 ms with reports and 29-66 ms without.

## CSV parsing

Millions of records per second on one thread of a 2-vCPU AMD EPYC VM: the median and range of three JVMs, each the median of
five alternating runs (`testing/benchmarks/run CsvBenchmark DIR 4000000`). FastCSV is faster where quotes are dense.

| Rows | Flipstore | FastCSV 4.4.1 with a callback handler |
|---|---|---|
| Two plain fields | 9.9 (8.5-10.0) | 7.1 (6.3-7.3) |
| A quoted JSON value | 2.5 (2.3-2.5) | 2.7 (2.4-2.8) |
| Two of twelve fields | 4.2 (4.0-4.7) | 3.0 (2.8-3.3) |

## Promise check

`bin/promise-check --old-installation DIR`, one run of commit `1320242` on five 8-core virtual machines, in 10 minutes: all 101 scenarios pass, with 14.4 million checked answers
and the upgrades from `1a36fec`. The 20 refreshes of two renumbered tables under faults, with one and with two groups, gave no mismatch and no error in 74,686 reads of both tables.

# Measurements before one copy per zone

These runs used two replica groups per zone, fixed pacing and no patches. Each names its commit. They are the "before" of the entries
on patches, pacing and replica choice.

## Performance

Every figure is measured, on shared AMD EPYC virtual machines whose speed drifts by up to a factor of two. Compare figures only
within one run. Every answer was checked; no run on this page had a wrong answer, a version regression or a failed lookup.
Latencies are in ms, from the intended send time. A *worst window* is the highest value of any 10 seconds and zone.
Records have a 16-byte key and a 34-byte value, and 30% of lookups are for absent keys.

| Measured elsewhere | Page |
|---|---|
| Client and gateway cost | Java client, gateway |
| 2 billion keys, up to 1,000 nodes | Scale, many servers on one machine |

### Swaps on separate machines

Scenario `dense.sh` of the benchmark scripts with `--keys 120000000`, commit `2772f48`: 12 servers with 4 cores and
their own disks, in three zones, under 21,000 lookups/s. A server holds 3 GB per version, in 360 MB of memory and no page cache.
Each run swaps twice in a row, except the last, which swaps once. A TCP echo ran between the same machines at the same time.

**The limits of 2 ms at p90 and 5 ms at p99 are not met here.** The network is a tunnel on which the echo alone misses them.

| Run | Uniform | Zipf | Uniform | Uniform, 2 servers killed and 1 paused mid-swap |
|---|---|---|---|---|
| Worst swap window, p90 / p99 | 7.7 / 12.6 | 6.7 / 11.1 | 7.4 / 34.0 | 8.5 / 13.6 |
| The echo's worst swap window | 7.4 / 11.9 | 6.3 / 10.8 | 7.6 / 33.3 | 9.4 / 13.9 |
| Worst steady window | 7.7 / 11.6 | 7.2 / 10.7 | 5.9 / 12.9 | 5.9 / 10.8 |
| Swap p99 over steady p99 | 1.08x | 1.04x | 2.63x | 1.27x |
| Whole run: p99, and the echo's | 9.41, 9.15 | 8.51, 8.45 | 9.28, 9.92 | 10.05, 11.39 |
| Extra requests from hedging | 2.5% | 2.4% | 2.5% | 1.8% |
| Cross-zone answers | 0.000% | 0.000% | 0.004% | 0.001% |
| MB/s per transferring server, median | 136 | 132 | 132 | 130 |
| Publish to retired | 54, 52 s | 53, 57 s | 71, 59 s | 88 s |

![Lookups and the echo through two swaps on separate machines](images/swap-latency-dense.svg)

About 200 further machines joined the same network around the time of the third run. Extrapolated from the swaps without a fault,
70 GB per server takes 20 to 27 minutes on this network, which gave an unpaced download 148 MB/s.

### Swaps on one machine

These machines have 32 cores and one disk, so no lookup can avoid a writing disk.

#### Two servers under a memory limit

`testing/benchmarks/compare-swap-settings DIRECTORY CGROUP VARIANT...` at commit `d6ee9d0`, three alternating runs. Two servers, one per replica
group, each hold 2 GB per version and share a limit of 960 MiB, page cache included. They answer 3,400 uniform lookups/s through one swap
and its deletion. The worst steady window had a p99 of 1.2 to 3.3 ms. Hedging added at most 2.4% of requests.

| Variant | Worst swap window, p90 | p99 | MB/s while transferring | Publish to retired, s |
|---|---|---|---|---|
| `default`: 160 MB/s | **3.1**, 1.1, 1.3 | **10.2**, 3.2, 3.2 | 157, 160, 157 | 39, 31, 31 |
| `rate-400MB` | 1.0, 1.0, 1.6 | 2.5, 2.8, 3.7 | 396, 385, 395 | 15, 16, 16 |
| `rate-800MB` | 1.1, 1.1, 1.5 | 2.9, 3.0, 3.7 | 754, 730, 653 | 10, 11, 11 |
| `adaptive-2GB`: no turns | 1.0, 1.3, 1.5 | 2.6, 3.3, 3.7 | 562, 493, 470 | 7, 8, 8 |
| `fixed-2GB`: no turns, no backoff | 1.1, **5.2**, 1.5 | 2.6, **7.0**, 3.6 | 583, 172, 473 | 7, 16, 8 |
| `no-hedging` | 0.9, 1.0, 1.2 | 3.3, 2.9, 3.6 | 160, 160, 160 | 30, 31, 31 |
| `g1`: servers on G1 | 1.0, 0.8, 1.2 | 3.1, 2.2, 3.2 | 160, 160, 157 | 30, 30, 31 |
| `control`: unpaced, buffered, no turns, no hedging | **3.9, 13, 17** | **18, 44, 48** | 1,020, 780, 799 | 6, 6, 6 |

Bold figures miss a limit. In the two paced runs that did, transfers were also unusually slow, which suggests a slow period of the virtual disk.
Extrapolated from `rate-400MB`, 70 GB per server takes about 6 minutes, the two groups downloading one after the other. The default rate
needs about 15, and leaves room on a slower network or disk.

The variants `pause` and `kill` stop the server that takes the lookups, during a swap at 400 MB/s. One run each at `03a8ae4` had a
worst p99 of 1.6 and 1.7 ms, and no failed lookup.

#### With cores that do not halt

On a virtual machine, waking an idle core waits for the host's scheduler. That is most of the tail while the disk keeps up, for an echo too.
`testing/benchmarks/poll-idle-cores` keeps the cores awake with idle-priority loops, which occupy all their spare time.

```
testing/benchmarks/poll-idle-cores 8 bin/flipstore bench swap --zones 1 --servers-per-zone 2 --keys 16000000 --steps 2,3 --steady 8s \
  --echo 6s --rate 3400 --distribution uniform --server-java-option=-XX:ActiveProcessorCount=4
testing/benchmarks/poll-idle-cores 16 bin/flipstore bench swap --keys 50000000 --rate 20000 --steps 2,3 --steady 10s --plot latency.svg
```

| Measure | 2 servers, `03a8ae4` | 12 servers, `03a8ae4` | 12 servers, another machine, `f9d147b` |
|---|---|---|---|
| Worst swap window, p90 | 0.42, 0.78 | 0.96 | **5.6, 5.0, 4.7** |
| Worst swap window, p99 | 0.83, 2.2 | 3.1 | **17.5, 9.6, 9.1** |
| Worst steady window, p99 | 0.57, 1.6 | 1.8 | 1.2, 0.41, 0.39 |
| Whole run, p99 | 0.68, 1.5 | 2.4 | 6.0, 5.6, 6.3 |
| Echo before the load, p99 | 0.33, 0.30 | 0.34 | 0.28, 0.24, 0.20 |
| MB/s per transferring server | 159, 160 | 103 | 86, 130, 138 |

With 12 servers, six write to the one disk at once. The slow windows of the last column came late in each swap, probably when that disk saturated.

#### Against the baseline

```
bin/flipstore bench swap --servers-per-zone 2 --keys 20000000 --rate 6000 --steps 2,3 --steady 10s --echo 0s
```

The tag `baseline` (`b06cec4`) and commit `7e8bba0` alternated three times on each of eight 8-core virtual machines. The figures are the median and range
of 23 and 24 runs; one baseline run had not ended with the series. No lookup failed. **The medians differ by far less than the runs do.**

| Measure | `baseline` | `7e8bba0` |
|---|---|---|
| Worst swap window, p90 | 1.8 (0.45 to 34) | 1.8 (0.36 to 3.8) |
| Worst swap window, p99 | 4.9 (2.0 to 123) | 4.4 (1.6 to 7.8) |
| Whole run, p99 | 3.3 (1.3 to 37) | 3.3 (0.80 to 5.3) |
| MB/s per transferring server | 157 (84 to 160) | 157 (109 to 160) |

The spread follows the CPU time that the hypervisor withholds (steal time, in the run's worst 10 s). Over 127 runs each, of the baseline and of
commits `f804841` to `7e8bba0`, the worst swap window's p99 was:

| Steal time | `baseline`: runs; median; highest | Later commits |
|---|---|---|
| Under 5% | 61; 3.9; 123 | 63; 3.4; 5.5 |
| 5 to 20% | 54; 5.8; 8.3 | 44; 5.6; 8.0 |
| 20% or more | 12; 8.0; 15 | 20; 9.1; 18 |

`bin/flipstore bench swap --keys 50000000 --rate 20000` has 12 servers on one 32-core machine, two swaps and a rollback.
The baseline and commit `03a8ae4` ran alternately. **Both miss the limits, and the worst window of `03a8ae4` was worse in two runs of three.**
The cause of that difference was not isolated. The disk takes about 800 MB/s of writes beside the reads.

| Measure | `baseline` | `03a8ae4` |
|---|---|---|
| Worst swap window, p90 | 4.8, 3.8, 5.0 | 5.9, 5.0, 5.9 |
| Worst swap window, p99 | 9.5, 9.3, 9.0 | 38, 8.7, 14 |
| Worst steady window, p99 | 1.8, 5.9, 1.6 | 1.3, 1.5, 1.5 |
| Whole run, p50 | 0.35, 0.33, 0.33 | 0.34, 0.32, 0.34 |
| Whole run, p99 | 5.1, 5.3, 6.2 | 7.2, 5.4, 5.7 |
| Echo before the load, p99 | 1.7, 1.8, 1.4 | 1.4, 1.3, 1.5 |
| MB/s per transferring server, median | 151, 131, 81 | 146, 135, 137 |
| Publish to retired; rollback | 24 to 51 s; 1.1 s | 23 to 33 s; 1.1 s |

The baseline's checker counts most of the deletion after a swap as steady time.

#### Other workloads

Commit `2772f48` on two 8-core machines, three alternating runs each:

```
bin/flipstore bench swap --zones 1 --servers-per-zone 2 --keys 10000000 --steps 2 --steady 10s --warm-up 8s \
  --echo 0s --rate 3400 --distribution uniform
```

| Change to the command | p50, median run | p99 of the worst swap window |
|---|---|---|
| None | 0.40 | 6.1, 2.0, 1.6 |
| TLS and tokens: `--tls` | 0.45 | 1.8, 1.7, 5.3 |
| Packed hexadecimal text: `--shape hex` | 0.40 | 1.3, 1.7, 3.3 |
| 9-byte records: `--shape tiny` | 0.39 | 1.0, 2.0, 1.2 |
| Values up to 1 MiB among small ones: `--shape mixed` | 0.40 | 1.3, 1.9, 1.6 |
| Second machine. Eight hot keys: `--distribution hot` | 0.21 | 1.4, 0.6, 0.9 |
| Bursts: `--burst-factor 2` | 0.30 | 3.0, 0.9, 0.8 |
| `getAll` of 10: `--batch-size 10 --rate 340` | 0.59 | 2.7, 1.2, 1.0 |
| `getAll` of 1,000: `--batch-size 1000 --rate 10` | 11.6 | 40, 39, 27 |

A `getAll` costs one disk read per uncached key; the client page has later figures. One TLS run had a p99.9 of 36 ms, of unknown cause.

### Lookups per server CPU-second

`DISK_KEYS=30000000 testing/benchmarks/compare-peers DIRECTORY CGROUP`: one server at a time, 50 loopback connections, uniform keys. Flipstore has
one event loop. It and Kvrocks each have a 128 MiB cache and a limit of 512 MiB, page cache included. Figures are in thousands, one per run.

| Server | Three 8-core machines, `2772f48` | Two runs on 32 cores, `03a8ae4` |
|---|---|---|
| **From disk:** Flipstore | 42, 40, 42 | 40, 36 |
| Kvrocks 2.14 | 11, 12, 13 | 15, 11 |
| **From disk, pipeline 16:** Flipstore | 66, 73, 66 | 67, 62 |
| Kvrocks | 15, 13, 20 | 17, 14 |
| **Cached:** Flipstore | 85, 97, 93 | 95, 78 |
| Valkey 9.1 | 94, 77, 75 | 106, 93 |
| Echo server | 89, 95, 87 | 102, 94 |
| **Cached, pipeline 16:** Flipstore | 769, 719, 683 | 917, 813 |
| Valkey | 703, 687, 599 | 769, 662 |
| Echo server | | 1,256, 1,323 |
| **The same with Zipf keys:** Flipstore | | 867, 779 |
| Valkey | | 736, 737 |

Most of a cached lookup's time is the kernel's TCP code and waiting for memory. At pipeline 16 even the echo reaches only 1.6 to 2.0 times Valkey's rate.

On 32 cores fio made 127,000 and 106,000 reads/s with four jobs. Flipstore, with four event loops and no cache, reached 86% and 91% of
that at pipeline 16. Without pipelining it reached 52% and 45%, with at most 50 reads in flight against fio's 200.

#### Voldemort

Commit `24069b0` and Voldemort 1.10.26 ran alternately on 32 cores, with the load of `bench server-cpu` and no pipelining. Each was pinned to one core
and limited to 448 MiB. Voldemort used its NIO connector and native protocol, interpolation search, and a patch that turns read-ahead off.
Its driver is not in this repository. Its rate was still rising over the three runs, so the ratios may be somewhat high.

| Thousands of lookups per CPU-second | Flipstore | Voldemort |
|---|---|---|
| 20 million keys, from disk | 49, 49, 52 | 18, 18, 19 |
| 200,000 keys, warm | 94, 91, 87 | 63, 67, 70 |

Hank and Venice were not run.

## Scale

Every figure here is measured, in a single run. The machines are small virtual machines whose network is a tunnel that uses
their own cores; their speeds differ by up to a factor of two. On that network a plain TCP echo already misses the limits of
2 ms at p90 and 5 ms at p99, so **no run here meets them**. Read each latency beside the echo, which ran at the same time
between the same machines.

All runs use 20 tables of unequal size, 50-byte records, three zones with two replica groups each, 1-core servers, no TLS,
and Zipf lookups of which 30% are for absent keys. Every answer is checked. **No run had a wrong answer or a version regression.**
Latencies are the highest value of any 10-second window and zone, in ms.

### 466 machines: the complete procedure

Commit `1165370`, default settings, servers on G1: 396 servers, 3 coordinators, 21 blob hosts and 45 load hosts (4 cores each), and a
publisher. The tables hold 2 billion keys, or 101 GB per generation. Building three generations took 96 s, and the first publish 121 s.

500,000 lookups/s then ran for 367 s, through two swaps of all tables. The second had the faults below.

| Measure | Goal | Swap | Swap with faults |
|---|---|---|---|
| Wrong answers, regressions, errors, of 197 million answers | 0, 0, under 0.01% | 0, 0, 0 | 0, 0, 0 |
| Coverage samples in which a zone lacked a partition, of 272 | 0 | 0 | 0 |
| Slowest table, publish to retired | 10 min | 116 s | 119 s |
| Worst window, p90; the echo's | 2 | **17**; 18 | **14**; 16 |
| Worst window, p99; the echo's | 5 | **51**; 48 | **56**; 54 |
| A flip reaches 99% of the 45 clients, slowest table | 2 s | 0.41 s | 0.45 s |
| New leader after SIGKILL | 10 s | | 0.8 s |
| Servers declared unavailable | | 0 | The 4 that were killed or paused |
| Leader's cores, highest 10 s | 1 | **1.02** | 0.93 before the failover; then **1.9**, falling below 1 after 60 s |

Without a swap, the worst window had a p90 of 16 and a p99 of 60, so **the swaps did not raise the worst p99**. Over the whole run, p50, p90
and p99 were 2.9, 10.3 and 32, against the echo's 2.8, 9.7 and 33. Hedges added 3.7% of requests, and under 0.001% of answers crossed zones.
A transferring server downloaded at a median of 41 MB/s, since the blob hosts set the pace. That is below the 100 MB/s of
the smaller runs.

![Lookups and the echo through two swaps on 396 servers](images/swap-latency-fleet.svg)

New load processes then raised the rate every 10 s, without a swap and with two servers still dead. **None of 94 million lookups failed.**

| Lookups/s | p50 | p90 | p99 | Echo p90 | Echo p99 |
|---|---|---|---|---|---|
| 500,000 | 3.7 | 12 | 31 | 11 | 30 |
| 750,000 | 9.2 | 22 | 41 | 21 | 39 |
| 1,000,000 | 16 | 29 | 49 | 27 | 45 |
| 1,250,000 | 20 | 35 | 61 | 32 | 56 |
| 1,500,000 | 22 | 41 | 73 | 38 | 69 |
| 1,750,000 | 24 | 47 | 90 | 43 | 84 |
| 2,000,000 | 28 | 54 | 114 | 49 | 109 |

### 1,000 machines: steady load only

Commit `eb29663`: 906 servers, 3 coordinators (8 cores), 30 blob hosts, 60 load hosts and a publisher (4 cores each), with the same tables.
**Its swap did not complete.** That commit has the two defects in the table, whose fixes have run on 466 machines but not on 1,000.

| Step | Result |
|---|---|
| 906 servers join | 21 s |
| First publish, 608 GB | 216 s, including a simultaneous SIGKILL and restart of 896 servers to turn `server.prefer_peers` on |
| 500,000 lookups/s with that commit's client defaults | **71% failed** in a retry storm |
| The same for 100 s with `client.failover_delay=500ms` | No error. p90 21 and p99 42, against the echo's 20 and 41; p99 81 and 86 while further load processes started |
| Raising the load, with that setting | No error up to 1.4 million lookups/s; 0.03% at 1.7 million and 1.6% at 2 million, where the echo's p99 was 4,915 |
| Swap of all tables, with faults | **5 of 20 tables were live after 280 s**, when the run ended. One slow blob host held back the others |
| Leader killed | New leader after 3.4 s. Only the 10 killed or paused servers were declared unavailable |
| A flip reaches 99% of clients | 0.8-1.0 s |
| Leader's CPU use during the swap | 1.1-1.5 cores |
| Zone coverage | Two tables lost it in one zone, for 53 and 121 s, when servers of both groups failed together. No lookup failed then |

### Too few servers

Commit `e88862d` swapped the same tables on 147 servers in 309 s. At 500,000 lookups/s, steady load had no error, but **42% of
lookups failed once the swap started**. At 250,000, none did. During a swap one group takes all lookups of its zone, which was 6,800 a second
for each 1-core server. Clients now spill to the transferring group, which has not been measured at that size.
Size a fleet so that one group per zone carries the peak.

### Peers against the blob store

Commit `43474c1`: 81 servers and 6 blob hosts, with 180 million keys and 45,000 lookups/s. No lookup failed.

| Phase | Slowest table, publish to retired | p90 | p99 | Echo p99 |
|---|---|---|---|---|
| Steady | | 9.3 | 22 | 21 |
| Swap from the blob hosts | 39 s | 11 | 28 | 46 |
| Swap with faults | 69 s | 9.3 | 30 | 38 |
| Swap with `server.prefer_peers`, just after a restart | 40 s | 16 | 41 | |

With `prefer_peers`, peers supplied 65% of the bytes. The swap was no faster, because the blob hosts were not its limit.

### Running it

Use `testing/benchmarks/multi-host/scenarios/fleet.sh` as described in benchmarks.md, with the
`builder` role on the load hosts:

```
step start
step build 1,2,3; step wait build
step publish 1; step wait publish
step load 500000 START 1h; step echo 18000 START 1h
step publish 2; step wait publish
step publish 3; step inject-faults FAULT_START; step wait publish
step stop load echo
step load 500000 START 70s --rate-increase 5556; step echo 18000 START 70s   # the increase is per load host
```

`inject-faults` makes one blob host serve corrupt files and stalls another, each for 35 s. It also kills the coordinator
leader, kills 0.5% of the servers, and pauses 0.5% for 60 s (at least one of each).

## Scale on one machine

Single runs on 32 AMD EPYC cores with 126 GiB and one disk. performance.md covers latency, and
scale.md separate machines. Commit `c7bf866` applied a flip before storing it. Servers now store it
first, so flips may take longer than in that commit.

### A swap of 20 tables under 500,000 lookups/s

```sh
testing/benchmarks/measure-local-swap 500000 40000000
```

Commit `c7bf866`: 12 servers in three zones, 40 million 50-byte records in 20 tables of unequal size, and one open-loop load
process per zone, with Zipf keys of which 30% are absent. **The files are in the page cache** (`lookup.direct_io` and
`server.direct_io` are off), because one disk cannot do the reads of 12 servers. So this shows the rate, not reads from disk.

All 20 tables were live 20 s after their publish, at a median of 148 MB/s per transferring server. Of 37 million checked
answers none was wrong, and no lookup failed. **One of the three swap windows missed the p99 limit of 5 ms.**

| 10-second windows, highest zone, ms | p50 | p90 | p99 |
|---|---|---|---|
| Worst steady window | 0.23 | 0.88 | 3.0 |
| First swap window | 0.24 | 1.7 | **7.4** |
| Worst later swap window | 0.21 | 0.39 | 2.6 |

### Many servers and clients

```sh
testing/benchmarks/measure-local-scale SERVERS_PER_ZONE CLIENTS_PER_ZONE [BASE_PORT [LOAD_OPTION...]]   # needs curl, jq and taskset
```

The script starts three zones of real server processes and Java client instances that each check 10 lookups a second. It swaps
a table twice, kills the leader, pauses the next leader, then kills every node and starts all of them at once. The table has
30,000 keys and 3 partitions for each server of a zone. It measures the control plane, and **no run meets the latency limits**.

Each dimension meets the goals alone. **999 servers with 2,000 clients miss two of them**, on this machine's saturated cores.

| Arguments | Goal | `50 667` | `333 50` | `333 667` |
|---|---|---|---|---|
| Servers; clients | | 150; 2,004 | 999; 150 | 999; 2,025 |
| Leader CPU, steady, mean cores | under 1 | 0.08 | 0.21 | 0.30 |
| Leader CPU, two swaps | under 1 | 0.38, 0.28 | 0.41, 0.40 | 0.50, 0.37 |
| Leader CPU, 15 s after each failover | under 1 | 0.43, 0.55 | 0.71, 0.79 | 0.77, 0.89 |
| A flip reaches 99% of clients, two swaps | 2 s | 0.7, 1.6 s | 1.8, 1.8 s | **2.4, 2.7 s** |
| Failover after SIGKILL; after SIGSTOP | 10 s | 1.0; 2.8 s | 3.0; 3.4 s | 2.9; 3.8 s |
| Servers declared dead within 15 s of a failover | 0 | 0 | 0 | 0 |
| Wrong answers and regressions | 0 | 0 of 2.0 million | 0 of 0.2 million | 0 of 8.7 million |
| Failed lookups before the full restart | | 0.003% | 0.25% | 1.3% |
| Full restart: until all servers serve; bytes downloaded | No storm | not run | 88 s; 0 | 222 s; 16 MB of 3 GB |
| Full restart: until the last failed lookup | | not run | not measured | **313 s** |
| Memory used on the machine | | | 72 GiB | 98 GiB; 107 after the restart |

The first two columns were recorded in commit `d723740`, with all processes on all cores. The last is of commit `27fd38e`, with 3 cores for the
coordinators and the blob service, 10 for the clients and 19 for the servers, and `--set client.ping_interval=10m`. At the default interval its
680,000 nearly idle connections would carry three times as many pings as lookups.

- The flip time runs from a zone's activation to the first lookup that the new version answered, so it includes the client's
  wait for its next lookup, about 0.5 s at p99.
- With 1,000 JVMs on so few cores, little code is compiled and none is cached. A lookup costs a server about 0.5 ms and a heartbeat
  2.5 ms, so steady load takes 20 cores. When all servers download, over 1,000 threads are runnable. Lookups then time out,
  hundreds of servers are marked as stragglers, and some miss their heartbeats: the run logged 512 such warnings.
- The full restart is bound by starting 999 JVMs; the leader averaged 0.42 cores until all served. Clients
  limit their reconnects, but must complete at least 680,000 handshakes. Failed lookups fell below 1% about
  60 s after all servers served, and ended after 91 s.

With 333 servers in its zone, a client held 335 connections and at most 2.2 MB of live heap, and the 27 clients of one process
shared 3 threads. client.md gives the bounds.

### The leader with 1,000 servers and 20 swaps

Commit `c7bf866`: three real coordinators, and a test process, not in this repository, that sends the heartbeats of 1,000
servers over HTTP. 20 tables of 1,024 partitions swap at once, with a status request every second.

| Measure | Result |
|---|---|
| Leader's cores in the first three 10-second windows of the swaps (goal: under 1) | **1.06**, 0.88, 0.63 |
| Leader's cores after the swaps | 0.43 |
| Routing sent to all servers during the downloads | 46 MB/s |
| Routing sent to all servers after a failover with no swap running | 2 MB; whole snapshots are 657 MB |

## Gateway

`testing/benchmarks/measure-client` uses the data and machine of the client's measurements. The gateway has one thread.
In run 3, other virtual machines competed for the host's processors.

| Lookups per gateway CPU-second, 50 connections with 16 in flight each | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Redis protocol | 295,000 | 275,000 | 113,000 |
| HTTP | 174,000 | 176,000 | 86,000 |

**The gateway misses its goal of adding at most 0.2 ms at p99**, and so does a minimal TCP relay on the same machine.
The figures below are medians of six 5-second windows of one run. All paths ran at the same time on loopback, each with
`bench load --rate 10000` on cached keys and 64 connections per gateway. `testing/benchmarks/measure-gateway-latency` runs them in turn, without the relay.

| Path | p50, ms | p99, ms | Added at p99, ms (range of the windows) |
|---|---|---|---|
| Java client | 0.20 | 1.05 | |
| Redis protocol | 0.33 | 1.98 | 0.89 (0.49-1.05) |
| Redis protocol, `busy_poll=1ms` | 0.25 | 1.59 | 0.41 (0.02-0.85) |
| HTTP | 0.35 | 1.86 | 0.73 (0.62-1.63) |
| TCP echo | 0.18 | 0.91 | |
| TCP echo through an epoll relay in C | 0.28 | 1.30 | 0.36 (0.22-1.18) |

A lookup never changes threads in the gateway. The extra process adds two thread wake-ups, which polling removes, and
two socket writes. Without pipelining a lookup costs about 60 µs of CPU on this virtual machine, most of it in the kernel,
so the thread is 60% busy at this rate and lookups also queue.

## The results page at f34a76ca

These tables come from several commits, and were not all repeated. thirty-servers.md, swap-tail-causes.md, bulk-lookups.md and client-stability.md have later runs.
The Kvrocks ratio of 2 below was 1.2 in a later run.

### A swap on 30 servers

Thirty four-core servers held 2 billion keys (101 GB) in 20 tables, with one copy in each zone and TLS on. Clients sent 500,000 lookups per second while every table was
replaced. Each row is one run of `run-scenario thirty-servers` on commit `e72961b`. No lookup failed, and each p99 is that of the worst 10 seconds.

| Swap | Time until all tables were live | p99 outside the swap | p99 during the swap |
|---|---|---|---|
| 8% of the rows changed | 111 s (the goal is 45 s) | 33 ms | 51 ms |
| Every value changed, with `--urgent` | 67 s (the goal is 120 s) | 20 ms | 50 ms |

A TCP echo, which only returns each request, had a p99 of 46 ms or more on the same network. So these runs cannot show whether Flipstore meets its goal of 5 ms.

### Time from publish to live

Each figure is the median and range of three alternating runs of `run-scenario`, with one group per zone. The three scenarios ran at the same time on separate cores of one 32-core machine, and no lookup failed.
Times run from the start of `publish` until the old version is retired. They include 3 s of soak time and exclude the download.

| Scenario | Measure | Commit `aa3d4f6` | Release 0.2.0 | Goal |
|---|---|---|---|---|
| `swap-zipf keys=10000000` | Time for one table on one server, at 25,000 lookups per second | 4.2 s (4.0 to 4.3) | 34.7 s (34.7 to 34.9) | 5 s |
| `swap-tables` | Time for 20 small tables together in three zones | 9.5 s (9.5 to 10.5) | 34.0 s (18.3 to 37.3) | 10 s |
| `cached-flip` | Time when the disk can carry only a third of the lookups | 15.6 s (15.5 to 15.7) | 15.5 s (15.0 to 15.5) | |
| `cached-flip` | p99 in the worst 10 seconds of the swap | 1.14 ms (1.06 to 1.16) | 1.17 ms (1.10 to 1.20) | |
| `cached-flip` | That p99 divided by the p99 before the swap | 2.2 (1.9 to 2.5) | 1.6 (1.4 to 1.6) | 1.25 |

In `swap-tables`, the 20 commands started on the servers' cores, and the worst p99 was between 61 and 449 ms with either release. `journal/cache-warming.md` has every run and its settings.

### Latency with a faulty server

Nine servers and 2,001 clients ran on separate machines, with one copy per zone, TLS and 54,000 uncached lookups per second. No lookup failed.
This is one run of `run-scenario sparse-clients` on commit `e72961b`. The goal is at most 1.5 times the p99 without a fault, and only packet loss meets it.

| Fault of one server | p99 in its zone | p99.9 in its zone |
|---|---|---|
| None | 5.5 ms | 8.8 ms |
| Its replies take 12 ms longer. | 11 ms | 15 ms |
| It loses 5% of its packets. | 7.8 ms | 19 ms |
| It is cut off. | 19 ms | 80 ms |
| Its disk is slow. | 9.2 ms | 25 ms |
| It stalls repeatedly. | 18 ms | 93 ms |

### A thousand servers

In one run of `run-scenario thousand-servers` on commit `e72961b`, 1,008 server processes completed a swap of 2 billion keys, but 23 to 46% of the lookups failed on the load hosts that were examined.
Each load process held 28 clients and ran out of file descriptors. Flipstore has not been shown to carry 2,000 clients at that cluster size.

### Downloads

When 8% of the 50-byte records change, a server downloads 6% of the file size, as measured in the swap on 30 servers.

`compare-swaps` swapped 2 GB on a four-core server that answered 25,000 uncached lookups per second. It ran the releases alternately on one machine; `journal/transfer-pacing.md` has the command.
Each p99 is that of the worst 5 seconds, deletion included. The goal is to add at most 0.2 ms, and it is not met.

| Swap | Commit | Runs | Rate | p99 before | p99 during | Added |
|---|---|---|---|---|---|---|
| Full rewrite | `e554d211` | 3 | 100 MB/s | 1.8-2.6 ms | 2.1-2.9 ms | 0.3-0.6 ms |
| Full rewrite in release 0.2.0 | `8320343` | 3 | 961-1,264 MB/s | 1.3-2.1 ms | 3.2-3.8 ms | 1.4-2.5 ms |
| Patched | `e554d211` | 2 | 239-246 MB/s | 1.3 ms | 2.0-2.4 ms | 0.7-1.0 ms |
| With `--urgent` | `e554d211` | 2 | 861-945 MB/s; fio wrote 1,319 | 1.0-1.9 ms | 2.9-3.2 ms | 0.9-2.2 ms |
| At a fixed rate | `e554d211` | 3 | 160 MB/s | 1.1-2.2 ms | 2.0-2.9 ms | 0.6-0.8 ms |
| At a fixed rate, before release 0.1.0 | `b06cec4` | 3 | 160 MB/s | 1.8-2.9 ms | 1.7-2.9 ms | -0.6 to 0.6 ms |

### Server CPU time per lookup

`compare-peers` ran each system on an 8-core machine, over loopback and without TLS. Flipstore read its uncached records from disk, while Kvrocks had all of them in the page cache.
Each figure is the median of three alternating runs.

| Workload | Flipstore | Comparison |
|---|---|---|
| Uncached records at full load | 25 µs | Kvrocks took 50 µs. |
| Uncached records at 17,000 lookups per second | 67 µs | Kvrocks took 46 µs. |
| Cached records | 12.8 µs | Valkey took 13.0 µs. |

### Builds and restarts

| Measure | Result | Command |
|---|---|---|
| Build speed on 16 cores, without the upload | 29 million 50-byte records per second | `run BuildBenchmark 150000000` |
| Time until a killed 8-core server is ready again, with the indexes of 6 TB | At most 12 s in three runs | `measure-server-restart DIR 20 12288` |

### Metadata at the partition counts of 20 TB

These runs have 20 tables of 2,048 tiny partitions and one group per zone. All processes shared one 32-core AMD EPYC virtual machine with other work, without TLS.
The command is `metadata/measure-metadata prepare DIR 20 SERVERS 1 2 127.0.0.1`. Figures in bold miss their goal.

| Measure | Goal | 30 servers, three versions | 999 simulated servers, two versions |
|---|---|---|---|
| Time from a kill of the leader to the next leader's first answer | 5 s | 1.3 to 1.4 s; 2.1 and **5.1 s** during a swap | 1.2 to 2.0 s; **up to 9.8 s** on an overloaded machine |
| The new leader's cores in the 10 s after that kill | 1 | **1.1**; **1.4 and 3.4** during a swap | **1.4 to 2.0** |
| The JIT compiler's part of those cores | | 0.7; 0.7 and 1.5 | 0.7 to 1.0 |
| The leader's cores with no swap | 1 | 0.06 | 0.4 to 0.7 |
| A new leader's cores while all tables are published or staged | 1 | **1.8 to 1.9** | **2.3 to 2.4** |
| Commits over 50 ms, on a busy machine during swaps | None | **18 of 1,930** | **18 of 1,019** |
| The leader's live heap; its file descriptors | | 38 MB; 270 | 90 MB; 1,160 |
| A server's live heap without indexes; its file descriptors under a limit of 20,000 | | 59 MB; 10,140 | |
| Time until the first client of a JVM is ready | 1 s | **1.2 to 1.4 s** | |
| The same with the JDK's AOT cache (`-XX:AOTCache`) | 1 s | 0.7 s | |
| Time until a further client is ready | 1 s | 0.1 to 0.15 s | |

A coordinator holds about one file descriptor per server, and none for clients. The systemd unit and the Helm chart limit its heap to 2 GB.

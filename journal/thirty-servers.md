# The first run on 30 servers with TLS and patches

The figures are in docs/performance.md at `d74306d`. This entry has what they showed.

## Patches alone did not shorten the swap
Patches cut the download from 304 GB to 17.7 GB, yet that swap took 169 s and the one without patches 162 s. The guess behind the 45 s
goal was that the network limits a swap. With no lookups, the first publish moved all 304 GB in under 115 s, so under load something else does.

45 s into the patched swap, one server had finished its 10 GB and the slowest had 8.5 GB left. The slowest had 30% steal time, 17% idle
CPU, a read p99 of 13 ms, and a pacer limit of 45 MB/s: the pacer took stalls of the virtual machine for its own effect. With one copy per zone
the flip waits for that server. `ecc321b` bounds what one stall takes from the rate. With it and the larger latency
allowance of `4fa34da`, the same swap took 79 s, on other and quieter machines, so the gain of each change is not separated. The tail paid for it: 1.9 times
the steady p99 (20 to 38 ms) against 1.4 (34 to 47 ms).

## The tail is mostly the network's
Lookups stayed within 1.5 times the echo's p99 in every window of the first three swaps, and the echo itself rose from 32 to 40 ms.
The network is a tunnel on the servers' own cores, so a transfer's CPU time delays both. On this noisy network 8% of answers crossed zones, against a goal of 1%.

## Disks
Each server had 24 GB for versions of 10 GB. Rollback files are evicted only as space is needed, so disks filled to the 64 MiB reserve, and some
servers reported "Disk full" for their last files and were treated as stragglers. That delayed the third and fourth swaps by an unmeasured time.
The next run should use larger disks, and eviction should leave a margin. The full disks also broke the copying of a new installation, which ended the
attempt at 1 million lookups/s before it began. A later attempt saturated the network: the echo's p99 reached 385 ms, and 4 lookups timed out.

## With pacing by deadline

`run-scenario thirty-servers` on commit e72961b with its prototype disabled: 30 four-core servers, TLS, 60 clients, 500,000 lookups a second, single runs, up to 62% steal time. No lookup failed in 274 million.

| Run | Time | Worst p99 in ms |
|---|---|---|
| 8% of the rows changed, defaults | 111 s: checks 12, download 95 at 142 MB/s, 6% downloaded | 51 in the swap, 33 outside it. Eleven of the twelve swap windows were below 33 |
| Every value changed, `--urgent` | 67 s: checks 11, download 53 at 222 MB/s | 50 in the swap, 20 outside it; the echo had 46 |
| A slow disk, a killed server and a killed leader in turn, with a swap that needed no download | 16 s | 26, 25 and 33; 253 and 22 before the faults |
| A zone killed, no swap | | 30; 61 before it |
| 1,000,000 lookups a second, with a swap that needed no download | 16 s | 424; 254 before it |

The patched swap is slower than the 79 s of release 0.2.0. It wrote 142 MB/s although its base rate is 250; I did not isolate whether the latency feedback or the CPU limited it.
The checks include starting 20 `publish` commands on the four cores of a coordinator. A full rewrite at the default rate ran only on nine servers: 82 MB/s, and 25 against 19 ms.

## Attempt to reproduce the slow patch on one machine

At 250 MB/s a patch needs 3,800 operations of 128 KiB a second, one at a time, so a mean cost of 0.46 ms each would explain 142 MB/s. That is arithmetic, not a measurement.
A prototype grew the operations up to 512 KiB while threads waited for the disk and not for the rate. One server with TLS and 16,700 lookups/s patched 0.8 GB on
two pinned cores of a shared machine, once for each row.

| Build | Latency feedback | MB/s | Worst swap p90, ms |
|---|---|---|---|
| 5a8cc3e1 | On; off (`read_latency_target=1s`) | 199; 201 | 0.61; 0.60 |
| Prototype | On; off | 199; 211 | 0.96; 1.09 |

The prototype gained no clear rate and raised the p90, so it was dropped. Neither the feedback nor the operation size limited this machine. Each download lasted 4 s
in a JVM that had applied no patch before, and was not profiled.

## What limits a patch on separate machines

`sample-transfers` prints a server's staged rate, its pacer's limit, the disk's latency and the transfer threads' scheduling delay each second.

Three four-core servers with TLS each patched 2 GB (`thirty-servers keys=40000000 tables=2 generations=7 window=5`, the servers of f34a76ca). All load went to one server,
and the table has its typical seconds. Each row is one swap.

| Lookups/s; publish | MB/s | Pacer's limit over the base rate | Download; warming, s | Steady; swap p99, ms |
|---|---|---|---|---|
| 17,000; defaults | 191-248 | 84-100% | 9.4; 0 | 5.4; 8.6 |
| 17,000; `--urgent` | 430-601 | None | 4.2; 0 | 4.6; 11.0 |
| 50,000; defaults | 138-225 | 65-100% | 11.0; 7.9 | 14.9; 22.0 |
| The same again | 66-197 | 25-100% | 17.3; 18.8 | 7.9; 17.3 |
| 50,000; `--urgent` | 435-533 | None | 3.2; 20.8 | 6.6; 27.8 |

So applying a patch is not the limit: it takes 1.7 to 3 CPU-seconds per GB, and reaches the 450 MB/s that `plan` assumes. At 50,000 lookups/s the cache warming held the flip for 8 to 21 s.

A full rewrite of 3 GB at 50,000 lookups/s staged 76 MB/s, with a p99 of 73 ms against 23. In a patched swap at 17,000 lookups/s with a slow disk, a kill of the loaded server and a kill of the only coordinator,
no lookup failed. The slow disk raised the p99 to 344 ms, and the canary phase lasted 27 s, through the faults.

## Thirty servers, with the transfers sampled

One run of `thirty-servers` on the servers and client of 7edcd36a, with 3 three-core coordinators, 30 four-core servers, and 15 four-core hosts for the load and the bucket.
Their network is a tunnel on their own cores, and their speed varies by a factor of two. The schedule was
`warm_up=20 'steps=wait:20 swap start-swap wait:10 slow-disk:10 kill:20 kill-leader:10 await-swaps'`. During the second swap, the ten servers of zone c were destroyed.

The machines had to be returned before the runner ended, so it printed no summary. The times are from the coordinators' logs, and the latencies from `bench check` on the load hosts' histories.
The publish events of the second swap were rebuilt from those logs. **No lookup failed and no answer was wrong, in 235 million.**

| Period | Time | Worst p99 of a zone in 10 s, ms |
|---|---|---|
| Echo | | 28 |
| Steady, just after the warm-up | | 60 |
| 8% changed, defaults | **175 s**: checks 6, download 165, canary and flip 4. Half of the tables were live after 66 s | 88; 39 to 54 in its last 80 s |
| A second such swap: before the faults; slow disk; killed server; killed leader | | 49; 55; 56; 44 |
| The rest of it, with zone c destroyed after 95 s | Live in zones a and b after 256 s | 75 in the first full window, then 39 to 58 |

The swap's p99 is 1.47 times the steady one, so 1.15 is missed. The steady windows were worse than the late windows of the swap, so the true ratio may be near 2.
With a zone down, a swap stays pending until its deadline, as documented. The runner waits for that, so such a schedule needs a short `deadline`.
The second swap also had to evict the rollback files, because the disks held only two versions. No server reported a full disk.
A full rewrite at the defaults and 1 million lookups/s were not run: the two swaps took more than twice the time that I had allowed.

**Why 45 s is missed.** The servers staged their 10 GB in 56 to 167 s, at a median of 123 MB/s. With one copy in each zone, the flip waits for the slowest. They were 66 to 79% busy, with a median of 2% steal time.

| Cause | Evidence |
|---|---|
| The latency feedback | The mean limit was under 90% of the base rate on 26 servers, and under 50% on five. The slowest stayed at the floor of 25%, or 62 MB/s, for 97% of its time. So its reads' p90 stayed over the limit even at a quarter of the rate. |
| One 128 KiB operation at a time | Four servers kept over 90% of the limit and staged only 72 to 140 MB/s. On the slowest of them, a read and a write took 0.87 ms together, which allows 150 MB/s. Its transfer threads also waited 0.9 s per second for a core, against 0.1 on an idle server. |
| The base rate | Even at 250 MB/s, `plan` gives 45 s for the fullest server's download alone. |

My guess had been steal time. The feedback acted as strongly without it, on servers whose cores were busy. Why the p90 stayed high at the floor was not isolated. Its baseline is frozen when the transfer starts,
so anything else that starts with a swap, such as cache warming, counts against the transfer.

The pacer was left alone. Both limits spend time that the deadline allows, and neither applies to `--urgent`. The rate that a deadline needs is exempt from the feedback, and enlarges the operations.
Larger operations at the base rate raised the p90 in the prototype above, and would not have helped the slowest server. The next experiment is this run with `read_latency_target=1s`, to see whether the feedback lowers the tail at all on such machines.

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
in a JVM that had applied no patch before, and was not profiled. The limit on separate machines is still unknown.

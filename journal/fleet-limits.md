# Where a fleet of 60 four-core servers breaks

## Questions for several machines
One machine cannot answer these, because its generator saturates first.
1. With one server per machine, which rate does the fleet carry, and does it shed the excess and recover?
2. Why did a client machine stall for 2 s when a zone was killed? The load processes now log their pauses, and each host its CPU time per second.

The second is answered in [the client's entry](client-cpu.md). The first follows.

## c6c9975f
The scenario `full-size-large-servers`: 2 billion keys, TLS and 2,000 clients on 45 four-core machines. Steal time was 15 to 22% on average, and up to 69% on single machines. Each row is one run, and no answer was wrong.

| Load | Typical p50 / p90 / p99, ms | Failed | Cross-zone | Server loops; idle | Client machines idle |
|---|---|---|---|---|---|
| Echo, 500,000/s | 4.48 / 12.3 / 35.1 | 0 | | 5%; 52% | 36% |
| 500,000/s | 4.70 / 11.3 / 23.9 | 0 | 16% | 15%; 41% | 27% |
| The same, in a swap of 133 s | 4.48 / 12.2 / 27.9 | 0.004% | 16% | 14%; 34% | 27% |
| 1 million/s | 7.90 / 18.2 / 34.6 | 0 | 20% | 19%; 32% | 21% |
| 1.5 million/s | 10.2 / 21.9 / 40.4 | 0 | 13% | 23%; 32% | 18% |
| 2 million/s, a later run | 18.9 / 38.9 / 75.3 | 0.55% | 17% | 24%; 29% | 12% |
| 2.4 million/s | 25.3 / 51.7 / 88.1 | 1.5% | 16% | 26%; 28% | 10% |
| Echo, 2 million/s | 7.42 / 40.2 / 208 | 2.0% | | 9%; 39% | |
| 2 million/s, every single lookup sent by its caller | 26.0 / 79.4 / 191 | 1.5% | 22% | 24%; 26% | |
| The same, in a swap of 149 s | 35.6 / 125 / 590 | 3.6% | 25% | 23%; 21% | |

- **The client machines break first.** Five times the load costs the servers' loops 1.7 times the CPU time, because packets then share wake-ups. Nearly all failures were `OverloadedException`, and no server dropped a datagram.
  So the servers' own limit is not found, and needs larger client machines.
- With one JVM per machine, compilers took 1.4% of the server cores in the swap, against 8.6% with five, and the swap raised p99 by 1.17 times.
- At 2 million/s the swap downloaded 338 GB in place of 304, and half of the servers were still downloading 85 s after the last table went live.

## Questions for the second cluster, with 300 servers
3. Do datagrams still win when the transports alternate three times on the same machines?
4. Do a moving hot key and a small table of absent keys keep the p99 within 1.25 times that of even traffic, through a swap?
5. How long does each repair take, against its bytes and the spare bandwidth?

The first two are answered in [where the time goes](where-the-time-goes.md). The repairs ran once, under 500,000 lookups/s, with a grace period of 10 s.
Each limit is the bytes at the 6.5 GB/s that the bucket reached without load. Peers could add to that, so it is not a strict bound.

| Change | Downloaded | Half; 90%; all, in s | Limit, in s | Failed | Typical p99, ms (24 before) |
|---|---|---|---|---|---|
| A zone replaced by 100 empty servers | 107 GB | 48; 55; 81, of which 14 until the first download | 16 | 13,202 (0.03%), mostly in that zone | 150 |
| A third of a zone lost | 37 GB | 23; 25; 50 | 6, after the grace period | 2 | 20 |
| Half of the fleet drained | 154 GB | 69; 130; not after 150 | 24 | 1 | 25 |

- All three miss twice their limit. A drain has no deadline, so the pacer holds it near its lowest rate while server machines are 42% idle. That is the inferred cause; the pacers' shares were not recorded.
- The replaced zone's failures came with timeouts that fired up to 6.8 s late, so client processes were saturated. The load had run for only 34 s, and their compilers still took 10% of the cores.
- Doubling and the loss of one machine were not measured: a bug in the timer ended the first at once, and its downloads then ran into the second. The timer is fixed.

## Questions for the third cluster
6. With half a core each, do 1,020 servers fail under 0.01% of the lookups through a swap and the faults? Does a client start in 1 s?
7. How much of the cross-zone traffic do hedges explain, and what does a later hedge cost?

Both are answered in the last section of [where the time goes](where-the-time-goes.md).

## Question for the fourth
8. Does Spark build 2 billion keys on separate machines when an executor is killed, and where does its time go?

It does: [the table](spark.md#2-billion-keys-on-17-machines).

## Questions for the fifth
9. Does a moving hot key still fail lookups on 300 servers, now that joined lookups back off? How long does `suppress --wait` take there, under load?

One run of 6cdd7390, with 5 to 8% steal time, and half of 500,000 lookups/s on a key that changed every 3 s. **None of 79 million lookups failed.** The typical p99 was 15 ms in steady state and 13 ms in the swap of 79 s,
with 0.9% and 1.9% across zones. One run does not prove the fix: the earlier one had a single such incident.

`suppress --wait` took 6.8, 5.4 and 6.2 s for one key each, with the command's start. The checker found no wrong answer, but reported the three new versions as lacking a publish record, because the runner had not made them.

## Questions for the sixth, a tenth to a fifth of the fleet
The client machines broke first at 2 million/s, and a full fleet with larger ones takes 670 cores. A server's load does not depend on the fleet's size, so this cluster has few servers and three client cores for each of theirs.
10. Does a four-core server carry its share of 2 million/s, which is 33,000/s, through a swap? At which rate does it break, and does the fleet then shed the excess and recover?
11. At its share of 500,000/s on 30 servers, does staging 100 MB/s raise the p99?
12. Do servers with a quarter of a core each survive a swap, and a zone that is cut off?

### Six four-core servers
Commit 8a56e7cb with the connection budget, `full-size-large-servers` with 200 million keys, and 600 clients on nine eight-core machines. Steal time was 3 to 12%. Each row is one run, and no answer was wrong.
The first column gives the rate per server, and in brackets that of 60 such servers, which is an extrapolation.

| Load | Typical p50 / p90 / p99, ms | Failed | Cross-zone | Packets per lookup | Server loops; tunnel; idle |
|---|---|---|---|---|---|
| Echo, 33,000/s (2 million) | 2.7 / 5.1 / 9.3 | 0 | | 2.00 | 10%; 30%; 54% |
| 33,000/s, first 40 s | 3.9 / 19 / 185 | 0.005% | 6.6% | 2.02 | 32%; 29%; 34% |
| 33,000/s, steady | 3.7 / 8.0 / 20 | 0 | 5.0% | 2.02 | 35%; 32%; 29% |
| **The same, in a swap of 205 s** | 4.7 / 13 / 34 | **0** | 9.5% | 2.02 | 32%; 33%; 22% |
| 43,000/s (2.6 million) | 5.3 / 14 / 28 | 0 | 7.9% | 1.98 | 37%; 32%; 24% |
| 55,000/s (3.3 million) | 9.0 / 28 / 73 | 0 | 12% | 1.91 | 39%; 32%; 18% |
| **66,000/s (4 million)** | 20 / 103 / 375 | **0.23%** | 15% | 1.75 | 41%; 33%; 14% |
| 90,000/s | 42 / 307 / failures | 5.5% | 9.1% | 1.50 | 45%; 34%; 10% |
| 125,000/s (7.5 million) | 78 / 346 / failures | 4.5% | 6.5% | 1.15 | 46%; 35%; 6% |

- **The share of 2 million/s fails nothing, also in a swap.** Its p99 is 2.1 times the echo's, and 3.6 times in the swap, against a goal of 2. The tunnel takes a third of each machine, so the servers run at 70 to 80% of their cores.
- **A server breaks near 60,000/s.** A second ramp failed 0.47% at 58,000/s. Two others, soon after a restart of the servers, failed 0.02 to 1.1% at 33,000 to 42,000/s, and a run at 50,000/s failed 0.26% from one zone's clients.
- **Beyond that it sheds, and goodput keeps rising**, because lookups that wait in a client's window share packets. 99% of the failures were `OverloadedException`. The disk was not the limit: 25,000 reads/s took 0.2 to 0.4 ms.
- **It recovers.** At 50,000/s one zone was paused for 12 s, which gave the other servers 75,000/s. 4.2% of that step's lookups failed. The 2 s windows had under 1% failures from the resumption, and the 10 s after the step had none.
- **Where a loop's time goes**, near the limit: 50% in the kernel (26% sending, 14% starting reads, 6% receiving), and 19% in AES-GCM, of which a third is the key schedule. Nothing else has over 2%.
- Two loops in place of four saved 4 to 7 points of CPU time, had the same latency at 17,000 to 25,000/s, and failed more at 42,000/s. The default stays.

At 17,000/s, which is the share of 500,000/s on 30 servers, `transfer_rate=100MB` replaced the pacer. Two swaps:

| Run | Steady p99 | Swap p99; worst zone and window | Failed | Cross-zone | Staged per server |
|---|---|---|---|---|---|
| The servers' first download since their restart | 12 | 126; 422 | 24 of 10 million | 6.4% | 63 MB/s |
| Their second | 10 | 19; 289 | 0 | 2.6% | 70 MB/s |

**The goal of 1.25 times at 100 MB/s is missed.** In the second, idle time fell from 38% to 22%. Disk reads stayed at 0.1 to 0.4 ms, and the slowest TCP round trip of each 2 s, which no server code touches, rose from about 8 to 14 ms.
So the machines and their tunnel are short of CPU time, and the transfers, which yield to lookups, did not reach their rate.

### A quarter of a core
The same six machines ran 102 servers at 50,000 lookups/s. The start and the first 20 s failed nothing. **The swap saturated the machines (1% idle), and 2.2% of its lookups failed.**
A zone that was cut off from everything for 28 s, with no swap, failed none of 3.9 million. The logs showed three causes:

1. Single servers stopped for up to 9 s, in [safepoints whose thread could not get a core](swap-tail-causes.md#the-safepoint-thread-had-a-lower-priority-than-the-loops-that-waited-for-it).
2. Clients [took overloaded servers for firewalls](bugs/overload-looked-like-a-firewall.md), and opened connections.
3. Ten seconds after the publish, dozens of servers counted as stragglers at once. Their moves and the rebalancing added a third to the downloads.

## Questions for the seventh
13. On 90 servers, how long do the five repairs take, against their limits?
14. At a quarter of a core, what remains once the safepoint thread has priority and pings are answered?

### Repairs on 90 servers
One run of `recovery-90-servers` at 159f4fbb, under 100,000 lookups/s, with 10% steal time. **None of 25.6 million lookups failed, and no byte moved twice.**
Each limit is the longer of the bucket's time and that of the receiving machines' spare cores. The goal is twice that, plus the grace period of 10 s where servers are lost.

| Change | Downloaded | First download; half; 90%; complete, in s | Limit | Goal | Typical p99, ms (8.8 before) |
|---|---|---|---|---|---|
| One machine lost | 5 GB | 5; 8; 10; 10 | 5.2 | 20, met | 19 |
| A third of a zone lost | 10 GB | 5; 12; 25; 25 | 13.1 | 36, met | 18 |
| A zone replaced by empty servers | 30 GB | 10; 33; 38; 38 | 11.8 | 34, missed | 20 |
| Half of the fleet drained | 46 GB | 1; 39; 43; 47 | 26.0 | 52, met | 18 |
| The fleet doubled | 45 GB | 3; 36; 42; 61 | 17.6 | 35, missed | 14 |

The replaced zone's servers need 10 s to start, five to a machine, and then download with cold code. Doubling reached 1.1 GB/s of the bucket's 2.6 up to the 90%: a new server is paced from its first lookups on, and no copy is missing that would justify slower ones.
Its last 19 s were one server, for a reason that the run did not record.

### A quarter of a core again
Commit 159f4fbb, with the first two causes fixed: 306 servers on 18 four-core machines, 600 clients and 150,000 lookups/s, with 6 to 9% steal time. One run, on other machines than the first, so the gain of each fix by itself is not measured.

| Period | Typical p50 / p90 / p99, ms | Failed | Cross-zone | Server machines idle |
|---|---|---|---|---|
| Start, 40 s | 6.2 / 27 / 67 | 0 | 1.2% | 15% |
| Steady | 2.7 / 7.5 / 19 | 0 | 1.0% | 31% |
| **Swap of 20 GB, in 59 s** | 5.9 / 31 / 140 | **434 (0.004%)** | 6.5% | 4.5% up to the 90% |
| One machine's servers killed and restarted | 2.5 / 5.9 / 16 | 0 | 9.6% | 33% |
| A zone cut off for 27 s, with the client cache off | 2.7 / 10 / 27 | 0 | 34% | |

Half, 90% and all of the servers had downloaded after 44, 50 and 54 s, against 8 s for the bucket. They were computing: loops 23%, transfers 11%, compilers 11%, the rest of the JVMs 24%, and the tunnel 16%.
The leader marked a running server as unavailable 8 times, against 31 times among the 102. The fixed cost of a process is now the obstacle: 17 JVMs take a tenth of a machine for heartbeats, routing and probes, and each compiles the download path for itself.

The third cause is addressed [since](straggler-threshold.md#a-slow-start-that-many-servers-share).

## Question for the eighth, a twentieth of the fleet
The remaining budget is eight core-hours, and a minute at full size costs as much. So the release cannot run at full size. One question still needs virtual machines, because only they can lose unsynced writes.
15. Installed from its tarball, does the release complete one swap through a power loss, a paused machine, a lost leader and a zone that is cut off, with no failed or wrong lookup?

It does: [the table](where-the-time-goes.md#6ac1fa89-the-release-at-a-twentieth-of-the-size-with-four-faults-in-one-swap). The time that was left went to a rolling restart, which no earlier run had completed.

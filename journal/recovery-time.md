# The time of a repair, a drain and a doubling

**Problem.** On 300 servers under load, halving by `drain` was incomplete after 150 s, against a limit of 24. The goal is twice the limit plus the grace period, with no failed lookup.

**Cause.** Each of the 150 receivers needed 1.02 GB, and a sixteenth of the base rate gives that in 163 s. A move has no deadline, so it had no floor. The scenario `recovery` reproduced that:
68 MB per server took 76 s at a sixteenth of 16 MB/s.

## The rate of a replica

| Option | Outcome |
|---|---|
| A deadline from the leader | Not built. It needs durable state and a new field, and half an hour would not bind a move of 1 GB |
| Full speed, as for a copy that a zone lacks | Rejected on paper. A download cost the full-size machines 7.8 CPU-seconds per GB, so their 38% idle time is 195 MB/s, or 39 MB/s per server |
| A fixed floor of a quarter of the base rate | It takes two thirds of that. But a drain also doubles the receivers' lookups, and a fixed floor could then overload them |
| **That floor, while the lookups' delay is under 25 ms** | Chosen. A second `BackgroundShare` with that target lowers it to a sixteenth. The 25 ms are a fortieth of the default timeout, and were not tuned |

A large replica may also exceed the base rate, up to the rate that would finish it in 15 minutes, if the lookups tolerate that. Without it, 1 TB would take 2.8 hours on any hardware.

**Left as it is.** A server that gets its first lookups during a download has no baseline, so its target is 0.5 ms. On slower machines it stays at the floor.

### On three cores

`run-scenario recovery keys=4000000`, with its drain and undrain alone, so 34 MB per server. The 18 servers, the bucket and the clients shared three cores that the transfers saturate, and every JVM was new.
The first two rows alternated. The floor alone needs 8.5 s, and the overload rule lowered it here.

| | Halving, s | Its p99, ms | Doubling, s | Failed lookups |
|---|---|---|---|---|
| Without a floor | 54, 49, 43 | 279, 237, 159 | 30, 27, 24 | 0, 0, 0 |
| The floor, with four threads | 20, 19, 18 | 424, 1,049, 330 | 13, 13, 15 | 0, 206, 44 |
| Two threads at the floor, and one under overload | 19, 25, 23 | 524, 1,090, 385 | 14, 13, 16 | 0, 419, 0 |

**No failed lookup is missed here.** The failures were reported 1.9 to 3.8 s after their start, with a timeout of 1 s, so their client had stalled. A pacer sees only its server's delay, and the lookup loops preempt the clients.
Two threads showed no gain, and on [separate machines](fleet-limits.md) four failed no lookup. So the floor has four, which overload reduces to one, [as in a swap](transfer-cost.md#fewer-threads-at-a-low-rate). That combination was not timed.
Every run downloaded 1.000 to 1.002 times the need.

## A slow or stopped bucket

A source was too slow only under 1 MB/s per connection, so a bucket just above that held a drain although peers had every file. For a served file the bucket must now give 6.25 MB/s.
Preferring peers always was rejected on paper: it costs serving machines about 2 CPU-seconds per GB, and most peers are in other zones.

Twelve servers held 150 MB each, under 900 lookups/s. No lookup failed, and each case downloaded 1.000 times the need.

| Bucket | Case | Before | Now |
|---|---|---|---|
| Limited to 12.5 MB/s in all, with `tc` | Half of a zone drained; undrained | 29 s; 20 s | 13 and 13 s; 8 and 8 s |
| Stopped with SIGSTOP | Half of a zone lost; a zone replaced, of which 21 s were its start | | 16 s; 32 s |

Each server first spends one `progress_timeout` on the bucket. A file that arrives within that time is never judged, and a download whose peers are all busy tries the bucket again.
While the bucket is down, `drain` takes effect, but fails with a request to repeat it.

## Why lookups failed while a zone was replaced

At full size 13,202 failed, 88% of them in the replaced zone's clients. The slowest failures took 3.4 to 6.8 s in all three zones, and the worst window was that of the kill. That points to
[stalled client machines](client-cpu.md#why-a-zones-loss-failed-lookups), as in the runs that only killed a zone. It is not proven, since that run kept no failures per window. The summary now has them.

On three cores, 2,484 and 8,693 lookups failed as the empty servers began to download, and the slow log showed them waiting in the client. Linux's autogroups had given each server as much CPU as all
clients together. With equal shares per thread, none failed. So a missing copy is still downloaded at full speed.

## Planning

`RecoverySimulationTest` has 300 servers of 1 GB, whose lookups are always late, and a grace period of 10 s. They download 65 MB/s at full speed.

| Case | Seconds | Of that, the transfer | Bytes over the need |
|---|---|---|---|
| Five servers lost | 9.5 | 0.8 | 1.000 |
| A third of a zone lost | 18.5 | 7.6 | 1.000 |
| A zone replaced, whose servers start within 16 s | 32 | 15.4 | 1.000 |
| A zone halved; doubled again | 45; 42 | 40 | 1.000 |
| A zone doubled by five waves of servers, 4 s apart | 39.5, and now 39 | 20 after the last wave | 1.23, and now 1.003 |

So planning, heartbeats and the handover take 1 to 5 s, and no limit on concurrent moves binds.

- **Servers that join one by one** moved a quarter of the bytes twice, because the rebalancer could not take back a move. It now redirects a partition that has not arrived before it moves one that has.
- **A wrong guess.** A drain first showed 2% more bytes than needed. I suspected rebalancing between the ticks that plan it, and suspending that changed nothing. The simulated disk discards a partial file when another overtakes it.

The tail moves of a swap are undone later. In `DownloadTailSimulationTest` with 300 servers, a swap and the following six minutes downloaded 1.008 to 1.058 times the build, and the fullest server ended at 1.03 to 1.05 times the mean.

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

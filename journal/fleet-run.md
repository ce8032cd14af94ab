# The fleet run

Sizes: 30, 99, 1,000, 211, 39 and 466 virtual machines, whose network is a user-space tunnel. docs/scale.md at `332a470` has the results. This
entry has the plan's wrong guesses and the two failures that only the largest size showed.

## Rehearsals
- **Faults that missed the swap.** The first schedule stalled a blob host and then published. The publisher lists every blob
  endpoint, so it waited out the stall, and no download met a fault. The run looked like a pass; only the absence of
  download warnings showed it. Faults now start at a given time after the publishes.
- **Echo before the load is not enough.** One zone's steady p50 drifted from 1.8 to 8 ms for minutes. The echo baseline now
  runs beside the lookups, at a low rate and with the same fan-out. It then shares the machines' congestion, so it shows what
  Flipstore adds to the network at that moment, not what an idle network gives.
- **Load machines.** With 4 cores, one sent 52,000 lookups/s to 7 servers without errors. With 2 cores and 27 servers the
  echo's steady p99 was 13-21 ms at 5,000/s. I sized the large run from the first figure and ignored fan-out: with 302
  servers per zone, 4-core machines had a p90 of 15 ms at 8,300/s.
- **JVM options for 1-core servers**, one per zone, in the same two swaps on 81 servers. Worst window p99: G1 28 and 30 ms,
  Serial 28 and 25 ms, Serial with C1 only 22 and 30 ms. No winner, so the scenario keeps G1.
- **Deletion without a turn.** CPU time per thread showed servers of the group that was taking the lookups spending 55-70
  ms/s in transfer threads just after a publish, when p99 peaked. Deletion now needs a transfer turn.

## A retry storm (commit eb29663)
With default client settings, 71% of 500,000 lookups/s failed, and the echo's p50 was 3.6 s. There were seven hedges per
answer. After 20 ms of silence the client sent a lookup to one more replica, outside the hedge budget. That rule assumes
that a silent server is dead. With 302 servers per zone a connection carries a few requests a second, so every late reply
looks like silence. Once the load machines' tunnels queued for 20 ms, each lookup went to all six replicas, over connections to 604
more servers, and the queues never drained.

| Option | Result |
|---|---|
| Fixed delay of 500 ms | Measured on the same machines: no error up to 1.4 million lookups/s. Other things changed too: fewer client instances, less echo load and a slower ramp. As a default, it would make leaving a dead zone take 500 ms |
| A token budget for failovers | Not built. A batch with thousands of keys on a paused server needs a burst that is itself a storm when 2,000 clients spend it together |
| **Raise the delay while answers are slow** | Chosen. A dead server sends no slow answers, so it still costs 20 ms. Under congestion the delay reaches a third of the timeout in about 130 ms |

## One slow blob host stalls every table (commit eb29663)
Objects are spread over the blob endpoints by hash, so each table has files on each. One of 30 hosts sent 78-137 MB/s. The
other 29 finished, and 15 tables were still incomplete after 280 s, most above 95%.

My first guess was that aborting downloads under `min_download_rate` wasted the bandwidth. The numbers did not support it:
the host had about 100 files, three zones were transferring, each straggler had a candidate, and 78 MB/s over those 600
connections is 130 KB/s, which is about what servers reported. The host had sent over 20 GB for 3.4 GB of files. All copies
of a file advanced together, so none finished and `prefer_peers` had no peer to prefer. The coordinator saw the waiting servers as
stragglers (2,383 warnings in the run) and doubled the demand.

Two changes: after a slow failure only one replica per partition stays on the blob store, and a partition that no replica
has yet gets no candidate. The others wait for 30 s at most, so a stuck seeder costs time only. Replicating objects over
endpoints would also work, but is a job for a real object store.

## The second run (commit e88862d, 211 machines)
It was meant to confirm both changes, and does so only in part.

- With default settings and an echo p90 of 41 ms, twice the configured failover delay, 500,000 lookups/s had no error in
  steady state. Fan-out was 49 servers per zone, not 302, and the old client was not run beside it.
- I undersized the fleet. A transfer turn doubles the load on the other group, and 6,800 lookups/s per 1-core server gave 42%
  errors. I had taken 7,400/s from the first rehearsal, where each server had one client instead of 52. At half the rate,
  one sampled server had no idle time, and its lookup thread used 10% of the core; the tunnel and the kernel used much of the rest.
- Under that overload there were 0.8 hedges per answer, against 7 before. That is bounded, but it still adds load.
- The swap completed in 309 s, through a stalled and a corrupt blob host. No blob host trickled, so the seeder rule has met
  that case only in `DownloadFaultTest`, and the candidate rule only in the simulation.

## Fixed before the third run
- Failover had no budget: at the longest delay, a lookup could go to two more replicas. See client.md.
- Two killed servers held both copies of a partition of one zone, and the repair waited for the grace period. See placement-and-repair.md.
- The leader used 1.1-1.5 cores throughout the swap, with a status request every second. See leader-loop.md.
- A new leader reported every partition as uncovered for about 2 s. It now omits the zone. Presuming the last state was rejected,
  because an operator who waits for coverage before the next restart would be misled.
- While downloads trickled, `status` estimated days to finish. The estimate now ends at the deadline.

## The third run (commit 1165370, 466 machines)
The first one in which every step completed. It was sized from the second: at most 2,500 lookups/s on each server of the preferred group,
and 11,000 on each load host. So it does not show that the client's changes alone would have saved the second run. 1,000 machines take
11 minutes just to start, and were not affordable again.

A rehearsal on 39 machines (30 servers, 160 million keys, 42,000 lookups/s, two swaps, the second with faults) had no error in 22.8 million
answers, and tested two ideas against the network's tail:

| Idea | Result |
|---|---|
| Keep idle cores from halting, which removed most of the tail on one machine | Wrong guess. Steady p99 rose from 6-10 to 29-39 ms at once, for the echo too. The hosts probably limit each machine's CPU time |
| 2-core servers in one zone, half as many | Its worst p99 in the swap with faults was 11 ms, against 33 in the 1-core zones, each of which also lost a server. Not used, because the run was to have as many machines as possible |

What the run showed:
- The tail belongs to the machines. In every window the lookups' worst p99 was within 7 ms of the echo's, and the worst window had no swap.
- The blob hosts trickled (about 1,400 warnings of downloads under `min_download_rate`), yet no table was held back. 282 warnings of wrong checksums came from the corrupt host.
- The two swaps moved 1,357 GB for 1,216 GB of replicas. The rest includes the corrupt files, stragglers' candidates and rebalancing; I did not split it.
- A new leader used 1.9, 1.3, 1.7, 1.4, 1.2 and 1.1 cores in its first six 10-second periods, where the old one used 0.9. I assume JIT compilation,
  since a follower runs none of the leader's code, and did not profile it.
- The ramp ended at 2 million lookups/s without an error, so the rate at which lookups fail on this fleet is unknown.

# Reporting the latency that clients see

The product's number is the client's p99 during a swap, and a running cluster could not report it. A zone's p99 rose from 3 to 36 ms,
and in another run 43,547 lookups failed, with no trace in the console.

## The path of a report

The target is 2,000 clients, 200 tables and 1,000 servers. Only the last option was built; the others are estimates.

| Option | Load on a coordinator | Why not |
|---|---|---|
| Report to any server, which adds it to its heartbeat | About 12 MB/s: a server merges only two clients | It also passes through the leader loop, and a leader change loses the history |
| Choose the server by a hash of the table | About 60 kB/s | A client sends 200 packets per report |
| Report to one of four servers of the zone, which forward to every coordinator | 149 kB/s, measured once with 2,001 clients, 200 tables and 9 servers | Chosen. At most 12 servers forward, however many there are |

In that run the load made 800,886 calls and the leader counted 800,886. The 8-core machine was overloaded, and 122,592 of them
failed. Later runs also had failures without reports, in the first 10 seconds.

A day of history for 600 series is too large for ZooKeeper, and the bucket may be what has failed. So each coordinator keeps its own copy.
Events and the figures of each swap are small, and are part of the stored state.

A report counts when it arrives, so no client's clock is trusted. Failures during a total outage are therefore plotted at its end. A
coordinator that was paused counts its backlog in one window, which can show those failures twice after it merges a peer's history.

## Cost

All on 8-core AMD EPYC virtual machines that also ran the cluster. The two sides differ only in the client's jar.

| Measure | Without | First design (f70dc00) | Final (a1d087b) |
|---|---|---|---|
| Recording one call, ns | | 24-30 | 24-39 |
| Saturated client, thousand lookups per CPU-second, 6 alternating runs: median (range) | 642 (288-726) | 490 (391-634) | Not run |
| The same, both at once on one cluster, 8 pairs | 410 (371-538) | 396 (324-477) | Not run |
| 3 clients, 200 tables, 20,000/s: p99, ms | 5.2, 5.0, 5.8 | | 2.0, 6.8, 5.4 |
| The same: CPU-seconds | 14.9, 15.5, 15.3 | | 16.4, 14.8, 16.0 |
| 2,001 clients in one JVM: zone a's p99 in the last window, ms | 7.6, 8.8 | 88, 44 | |
| The same, in a later series | 66, 31, 29 | | 51, 50, 46 |
| That series: CPU-seconds | 85, 89, 87 | | 89, 88, 97 |

A saturated client spends about 1.5 us on a lookup, so recording is about 2% of it. The end-to-end runs vary by a factor of two and cannot
resolve that.

The first design kept two histograms per table and client, about 380 MB in the JVM with 2,001 clients. Garbage collection is the likely
cause of its p99; that was not profiled. The final design retains nothing between reports unless a gateway asks for totals. A gap remains
in that overloaded JVM, and its cause is unknown.

## Wrong guesses

- The baseline of a swap first included the window in progress. Three seconds of lookups gave 8.4 ms where no plotted point exceeded 4.1.
- A swap that waits for a dead zone does not end in a rollback: the other zones flip, and the dead one is flipped when its leases end. So a
  stalled swap names one of three actions, and `StatusScenarioTest` checks each predicted time against what then happens.
- The straggler detector looked sufficient for "stalled", but it measures each group only in its own turn, so a bucket outage would take
  over 20 s to show. The status uses the time since any server of the zone last gained a byte.

## The time of a report

**Problem.** A report counted in the window in which it arrived. A client without servers keeps its counts, so a 60 s outage was one spike at its end.
A paused coordinator read its queued batches late, and the merge of two histories then held one incident in two windows.

| Option | Outcome |
|---|---|
| The client's wall clock | Not built: any one of 2,000 application hosts could then shift the plots |
| Only ages, on every hop | Not built: an age does not grow in a paused coordinator's socket buffer, so coordinators would still disagree |
| An age from the client, and the server's wall clock on each batch | Chosen. All coordinators compute the same window |
| A new frame type for the age | Not built: it needs a capability in the handshake. An entry with an empty table name needs none, because 0.2.0 ignores unknown tables |

Percentiles cannot be added, so a coordinator keeps the encoded histogram of each window of the last hour. A batch has an id, because a server sends it again after a timeout
and the paused coordinator reads every copy.

With 200 lookups/s per zone and all servers paused for 60 s, one zone's windows had 27, 2,093, 2,031, 1,991, 2,005, 2,003 and 1,846 failures. After a 4 s outage while one
coordinator was paused, and the restart of another, all three had the same single window with 828 failures.

**Implausible reports.** Sums saturate, and a report with over 2³² calls or keys, or a total latency that its buckets cannot hold, is discarded. A client with a read token
can still distort the figures of its own tables with smaller false counts.

**Alerts.** `rate(...[1m])` has one sample at the default scrape interval. A longer range would work, but then one stall of a few seconds stays in the range for longer than the
rule's `for`, and pages. The rule keeps the minute and falls back to the last two samples. The old rule test passed because its samples fell exactly on both ends of the range;
the new one also uses an interval of 61 s.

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

# Placement, stragglers and repair

**Problem.** The fullest server must be within 10% of the mean, a join or a leave must move at most 1.5 times the
minimum, and one bad server may add at most 60 s plus its share's copy time to a swap.

**Placement.** Rendezvous or consistent hashing needs no stored state, but was ruled out by arithmetic and not
built: at 10,000 servers a server holds about 22 partitions, so random assignment has a standard deviation of
about 21% and the fullest server is far over the limit. Greedy assignment (fewest partitions of the build, then
fewest bytes) is stored explicitly. It gave 1.001, 1.005 and 1.007 of the mean on 300, 1,000 and 10,000 servers,
for 1.4 to 3.6 MB of state. A new version at first ignored where the old one was, since all its files were new anyway.

**Rebalancing** moves a partition only if that evens out both bytes and that table's partition counts. Balancing
bytes alone would be undone by the table's next swap. A move needs a load gap of 1.5 partition sizes, so nearly
equal servers do not exchange files. Joins moved 1.003 to 1.005 times the minimum, and leaves 1.000.

**One mechanism for all moves.** Stragglers, repair, drain and rebalancing each give a partition a candidate
beside its owner. The simulation found four faults in the handover:
1. The candidate had the file but no lease on a rollback version of the same build, and the owner was removed.
2. A draining candidate with the only usable copy was replaced because the owner had just reported again.
3. A new leader presumes that unheard servers hold their files, and promoted a candidate on that presumption.
4. With owner and candidate both lost, the candidate was always dropped, even if heard from more recently.

Choosing which of two silent servers to drop was tried with two tie-breaks, and left 1 and 2 violations in 200,000
seeds: the leader cannot know which of them clients still reach. A partition now keeps every replica that is listed
ready until a replacement serves. That removed the last three cases, and is less code than the heuristics were.

**Stragglers** are judged by net progress (ready plus partial bytes) over time in which they had the turn. Bytes
downloaded would count a server that downloads the same corrupt file forever as healthy. The reference is the
zone's median rate, not the configured rate, so that a slow bucket does not make every server a straggler. A file
that is corrupt at the source makes its owner and candidate stragglers until the rollback; in a small group that
left repair without a target, so a straggler is now a last resort when the owner has failed.

A straggler was also no target of rebalancing for 30 windows. On 2 cores, an empty server with a cold JVM and a dead blob
store needed one whole window to fail over to a peer; its moves were cancelled and it stayed empty until the test timed out.
Fewer S3 attempts would have saved at most 1 of those 2 seconds. The wait now starts at 2 windows and doubles with each repeat.

**Found only on real processes.** Servers between their first and second heartbeat counted as silent, which
raised false "zone unreachable" warnings when 150 servers started. A `drain` sent just after a failover was
refused, because the new leader had not yet heard of the other replicas.

## Repair without the grace period

In the fleet run two killed servers held both copies of a partition of one zone, and its lookups crossed zones for two minutes.
Repairing every uncovered partition at once has two bad cases. With one group per zone, each step of a rolling restart uncovers
partitions. And after an outage of a whole zone, the last servers to start look like failures as soon as half are back.

So one copy is reassigned at once only if its server announced no shutdown, and fell silent after its zone's last outage. The
first version also required a heartbeat in the current term. The promise check then killed two servers together with the leader,
as the loss of a rack would, and nothing was repaired. The silence at the start of a term now counts as an outage only if it
outlasts one server timeout. A new leader does not know of an announced shutdown, so a failover during a slow restart of a
zone with one group can cause one unnecessary repair.

## Inheriting the placement

A patch applies only where its base is, so a partition now stays on the server that will own it in the live build once moves
finish. Inheriting without a limit was rejected on paper: a table that swaps while one of two servers is down would stay on the
other for ever if it is too small to trigger the rebalancer. A server therefore inherits at most 1.25 times its even share.

## A group that loses its last server

A new server joins the smallest group, so replacing one of two servers emptied a group half of the time. Refusing the drain would
leave no way to replace that server. Half of the largest group now drains through the ordinary handover and changes group. The
split is recomputed from the fleet at each tick, so it needs no durable state and survives a failover.

## Scale simulation at 1a36fec

`ScaleSimulationTest` runs the real reconciler against simulated servers, with 20 tables of 0.1 to 1.9 TB
(20 TB in all) in three zones of two groups. It adds a server, removes one, and swaps the largest table at
160 MB/s per server.

```
bin/maven -pl testing/simulation -am package -Dtest=ScaleSimulationTest -Dsimulation.serverCount=10000 -Dtest.jvm.options=-Xmx8g
cat testing/simulation/target/surefire-reports/*ScaleSimulationTest-output.txt
```

| Servers | 300 | 1,000 | 10,000 |
|---|---|---|---|
| Fullest server over the mean: initially; after the join and the leave | 1.001; 1.021 | 1.005; 1.012 | 1.007; 1.074 |
| Bytes moved over the minimum: join; leave | 1.005; 1.000 | 1.005; 1.000 | 1.003; 1.000 |
| Durable state, uncompressed JSON | 1.4 MB | 1.6 MB | 3.6 MB |
| Routing snapshot | 599 KB | 662 KB | 1.1 MB |
| Routing deltas sent to each server for the swap | 190 KB | 175 KB | 127 KB |
| Swap time, simulated (estimate at publish) | 517 s (505) | 175 s (173) | 39 s (31) |
| One heartbeat and its response, mean | 13-18 us | 14-17 us | 13-16 us |
| One round of decisions during the swap, mean | 0.8-0.9 ms | 1.7-2.3 ms | 15-22 ms |
| The same, maximum | 7-9 ms | 11-17 ms | 58-76 ms |
| Admitting and placing the publish | 43-68 ms | 47-56 ms | 111-179 ms |
| Loading the state in a new leader | 137-142 ms | 183-185 ms | 549-897 ms |
| A first full `status` | 56-59 ms | 61-90 ms | 461-621 ms |

The first six rows are deterministic. The others are the range of three runs, in wall time of one thread on a
shared 32-core AMD EPYC virtual machine with JDK 25; with that machine overloaded they were up to five times longer.
They exclude HTTP, JSON and ZooKeeper. At 10,000 servers those would have to handle 10,000 heartbeats a second, which
has not been run on real processes: raise `heartbeat_interval`, `server_timeout` and `straggler_timeout` together.

# Client: threading, hedging and version tokens

## Threading and timers
Goals: 300,000 asynchronous lookups per CPU-second, a hedge timer below a millisecond, and 2,000 clients in a few JVMs.

One event loop owns all of a client's mutable state, and the clients of a JVM share loops. A caller appends to a queue and
wakes the loop only if no drain is scheduled, so a burst costs one wake-up and one write per server. All lookups share one
hedge delay and one timeout, so insertion order is expiry order: three intrusive lists and one scheduled task replace a timer
per lookup.

Rejected by reasoning, not measured:
- Connections spread over loops: a hedge or retry would cross threads, and every lookup would need atomic state.
- Netty's hashed wheel timer: its resolution is 1 ms, twice the minimum hedge delay.
- A hash map of sequential request ids: a slot array with a free list needs no hashing or probing.

Result (`deploy/measure-client`, commit fac6b7c): 222,000, 677,000 and 567,000 lookups per CPU-second, load generator
included. The low figure was the first load on a new virtual machine; its cause was not identified. A profile showed no client
method above 3% of samples, so the path was not tuned further.

A later profile with 512 lookups in flight put 54% of the I/O thread in the load generator's callback and the calls that it makes,
and 5% in a map lookup of the version rule, which the request now carries. A connection is also flushed at 4 KiB, so that servers work while the client still encodes.

| Alternating runs | Before | After | Changes between them |
|---|---|---|---|
| 512 in flight, lookups per CPU-second | 392,000; 503,000; 355,000 | 865,000; 918,000; 1,142,000 | Both, and those of "Overload"; not separated |
| `getAll` of 1,000 cached keys, p50 in ms | 2.19, 2.00, 1.88 | 1.80, 1.67, 1.78 | Both, and a batch hedge delay that adapts in steps of 10% instead of 1%. p99 did not change; CPU per key rose by 7-24% |
| `getAll` of 1,000 from disk while one of two servers has the transfer turn (3 MB/s), p50 / p99 | 16.8 / 30, 18.2 / 29 | 13.1 / 19, 13.8 / 21 | All, with the spill. Hedges fell from 4% to 0.8-1.7% |

Wrong guess: page faults of the load generator's growing heap. A pre-touched heap gave 792,000. Without a transfer turn the batch from
disk takes 12 ms, of which each server's event loop spends about 10 on its 500 reads, 58% of that in submitting them to the kernel.

## Hedging and ejection
At fleet scale a client sends each server a few requests a second, too few for per-server quantiles. The hedge delay is
therefore one quantile over all servers, and ejection uses a signal that one request provides: silence since that request
was sent. The unanswered request is also the probe that readmits the server.

With one replica group per zone every hedge would cross zones, and a 2.4% hedge rate cannot meet a 0.1% cross-zone limit. So
hedges stay in the zone, and a separate 20 ms failover delay crosses it. A 10-second window's p99 tolerates 100 ms of delayed
traffic, so that delay fits.

With one of four servers paused for 2 s and another killed at 20,000 lookups/s, p99 was 0.9, 3.2 and 2.1 ms, with no error.

Wrong guess: the hedge delay was first capped at 5 ms. On 30 small machines whose echo p99 was 5 to 6.5 ms, ordinary lookups
exceeded the cap often enough to keep the budget empty, so a stalled server cost the whole failover delay. The cap is now
10 ms, and the last 32 tokens are reserved for lookups that are twice as late. The effect on that network is not yet measured.

Batches of over 16 keys used the single-key delay without contributing samples to it, so ordinary batches looked late and spent
the whole budget. They now have their own delay, with one sample per batch. In one side-by-side run, hedges fell from 3.99% to
0.67% for 1,000 keys (p99 11.5 and 10.5 ms) and from 0.30% to 0.17% for 100 keys (p99 3.0 and 3.2 ms).

With one group per zone and no fault, 0.000% of 134,584 single-key answers crossed zones. When batches overloaded the same
machine (p90 62 ms, above the failover delay), 0.56% did.

A rolling restart on two cores failed two lookups: the restarted server was still in its reconnect backoff of up to 3 s when
the other replica stopped. A server that the routing returns to rotation is now readmitted at once.

Unexplained: in one of three manual kill tests on an overloaded machine (load average 45 on 32 cores), p99 rose to 217 ms
and the load generator's own sender was 90 ms late. It did not recur there or on a quiet machine.

## Overload
On 147 servers, the start of a swap gave 42% errors and 0.8 extra requests per answer (fleet-run.md). `QueueingModel` reproduces it
with the real dispatcher: FIFO servers, 3 zones of 2 groups, either 300 servers and 60 clients (sparse) or 24 and 6 (dense).
Each cell is failed lookups / extra requests, for 20 s (10 s in the rows beyond capacity). Loads are multiples of one group's capacity.
The last column is commit b908e48; the two before it have one of its mechanisms each.

| Scenario | Before | Window and retry budget only | Spill only | Both |
|---|---|---|---|---|
| Swap at 1.7, 30 ms round trip, sparse | 71% / 87% | 0.5% / 13% | 0 / 4% | 0 / 4% |
| The same, dense | 92% / 181% | 5.2% / 6.5% | 0 / 4% | 0 / 4% |
| Swap at 1.3, server speeds differ by 2x, transferring group at half speed, sparse | 70% / 82% | 0.3% / 12% | 70% / 77% | 0.4% / 12% |
| A 0.6 s backlog at 1.6, no swap, sparse | 86% / 122% | 0.01% / 7.5% | 86% / 85% | 0.03% / 7.5% |
| 2.2, beyond both groups, sparse | 71% / 141% | 49% / 11% | 71% / 142% | 47% / 10% |
| 3.0, dense | 88% / 188% | 84% / 12% | 88% / 187% | 84% / 15% |
| 2.6, servers reply `OVERLOADED` beyond a 200 ms queue, sparse | 24% / 258% | 25% / 9% | 24% / 259% | 25% / 9% |
| 400 ms round trip and a paused server, sparse | 0 / 116% | 0.02% / 22% | 0 / 118% | 0.03% / 22% |
| The same, dense | 0 / 116% | 0.4% / 12% | 0 / 119% | 0.4% / 12% |

With real processes (CPU-limited as in docs/client.md at `5cdcb9d`, during a transfer turn; old and new clients alternated on one cluster), failed lookups at 75% of
capacity fell from 71, 76 and 67% to 0, and hedges and failovers from 111-115% to 4%. At 130% they fell from 88-90% to 80-84%, and
from 37-48% to 9-13%. In one rehearsal on a busy machine, with half the quota and a shorter server warm-up, the new client's first run also
collapsed at a rate that its next run exceeded; the cause was not identified.

**Failover window.** The evidence is per client and needs no per-server rate: a dead server never sends a duplicate answer.

| Option | Outcome |
|---|---|
| A token bucket | Not built: one `getAll` on a paused server needs thousands of tokens at once |
| Charge only when the duplicate arrives | Not built: that takes up to a second, in which every lookup is duplicated |
| A window that frees a slot when its lookup ends | 77-93% extra at a 400 ms round trip. The oldest waiting lookup is about to be answered, so it held its slot for a millisecond |
| **The same, but a losing slot is held for one more failover delay** | 11-22% there. The minimum window is most of the 22%, at 170 lookups/s per client |

Costs: a `getAll` of 10,000 keys that first meets a dead zone needs two more round trips (p99 157 against 97 ms at 30 ms). The last
two rows of the first table lose lookups that blind duplication saved. So does the loss of two zones at once at a 100 ms round trip (0.06%).

**Spill between turns.** Without a turn the transferring mean had no samples and decayed to zero. On a network whose mean latency exceeds
2.5 ms the share therefore rose to 1, and the next turn started unsteered. Such answers now count for both means. That exposed a test that had passed
with the defect's help: at a 30 ms round trip, the share now had to rise from 0, and p99 was 313 ms against a limit of 300. The step now doubles
while the preferred group is three times slower.

**Spill.** Wrong guess: that the old client never used the transferring group. Ejection of slow servers already moved load there
when traffic was dense and the round trip short (no error at 1.3). It failed when every reply was later than the hedge delay, so the
controller compares the two groups with each other and not with a threshold. Its first form forgot a group's latency by 10% per
interval without samples; that is now 2%, so that a client with few lookups does not mistake no samples for speed.

**Retry budgets per zone.** With one budget, a full zone emptied it, because each refused lookup was retried on that zone's other replica and
refused again. Later refusals then failed without trying a healthy zone. Servers rarely refuse; while they shed load, the promise check
lost up to 483 lookups this way, and the model 33% of single keys with one full zone. Each zone now has a budget, and the model loses none with one or two full zones.
Not built: charging only lookups that every replica refused, which under total overload would allow five retries each.

**The server's part.** Beyond the total capacity a FIFO queue answers only lookups that have timed out. With a 200 ms queue limit in the server,
the model loses 25% at 130% of capacity. See read-path.md, "Load shedding".

## A slow zone beside a healthy one
The promise check stops the servers of one zone for 250 of every 255 ms. It had passed, but repetition showed
timeouts in 2 of 5 runs on commit 08d6259, and in 1 of 5 on fba96e2. The model reproduces them with stops of 100 ms. Slow answers look like congestion, so the delay rose to
333 ms and the window fell to 2, and failovers to the zone's other replica then held those slots.

| Change | Of 36 model cases, those with failed lookups | p99 in ms: dense, single keys, stops of 250 ms, capacity factor 10 |
|---|---|---|
| None | 5 | 522 |
| A duplicate costs nothing if the failover took under an eighth of the delay | 3 | 522 |
| A failover prefers another zone to a slow replica of its own | 3 | 454 |
| Both | 0 | 454 |
| Both, and such a duplicate does not raise the delay: commit 95c4458 | 0 | 31 |

Commit 95c4458 passed that scenario 13 times of 13, and every model test, and was then reverted. On the throttled real servers (docs/client.md at `1235179`), with clients
alternating on one cluster, it sent 146-148% extra requests at 130% of capacity, against 47-69%, and lost 91-93% of lookups, against 77-83%. At 70% it lost lookups in 3 of 7 runs
(0.2%, 1% and 15%), and the older clients in none of 9. All three losses were on the slower of two clusters, where the older clients ran three times.
The model did not show this.

**Why the model was wrong.** Its servers had one FIFO queue. A real server takes turns among connections, so a connection that a client hardly uses
is fast even on a saturated server. A fast failover therefore proves no spare capacity, and rewarding it makes every client duplicate.
With `RoundRobinQueue`, the model showed the regression of the next attempt as the real servers did.

**Move the first attempt.** That adds no request. A wider scan had 168 slow-zone cases: both topologies; 1, 300 and 2,000 keys; stops of 100 to 500 ms, or 5-80% of the
needed capacity. Further sets of 24 cases ran at 70-90% of the capacity. The scan is not in the test suite; `OverloadTest` has some of its cases.

| FIFO servers | Slow-zone cases with failures | Failed lookups 6-12 s after a 0.6 s backlog on every server |
|---|---|---|
| Before | 61 | 0 |
| The three changes of 95c4458 with "fast" fixed at 2.5 ms: each alone; together | 57, 29, 57; 22 | Not run |
| Zone spill with the rule of the group spill (1.5 times slower) | 0 | 4.1% |
| The same, but sampling whole lookups instead of each answer | 11 | Not run |
| Zone spill at 4 times slower, and a quick return if the other zones are slow: commit ad1186d | 0 | 0 |

The first form fixed the defect and added another: zones near saturation overloaded each other in turn. Commit ad1186d passed in the FIFO model, but at about 88% load on real
servers it lost 8-14% of lookups in four runs, against 0-1.6%.

That led to an older defect. Without any zone spill, at 80% load, **a 0.4 s pause of all servers failed 10% of the next 7 s of lookups**, although the backlog was
far below the timeout. Counters showed two causes. Of 22,000 failovers, 6,800 went to servers that were already silent. And a client moved its whole load to whichever connection
looked best, found out a second later, and left a queue that drained at one connection's share.

| Round-robin servers: failed lookups | Slow-zone cases | 0-6 s after the backlog | 6-12 s after it | One zone at half speed, 6-12 s |
|---|---|---|---|---|
| Before | 87 | 28% | 0 | 13% |
| Zone spill of ad1186d | 1 | 28% | 1.5% | 0.7% |
| A proportional spill instead: none at 62 ms plus twice the other zones' mean, all at 250 ms more | 0 | 26% | 0.7% | 0.3% |
| The proportional spill, and slow answers cost hedges | 0 | 24% | 0.9% | 0.3% |
| The same, and no failover to silent servers | 0 | 18% | 0.2% | 0.3% |
| The backlog rule alone, at 125 ms; at 62 ms | 35; 24 | 13%; 12% | 0 | 1.3%; 0.3% |
| The proportional spill with all three | 0 | 9.7% | 0 | 0.01% |
| **The zone spill of ad1186d with all three** | 0 | 9.6% | 0 | 0.02% |

The backlog rule alone misses clients that send a server little, or a whole batch at once. Of the two spills, the chosen one shares its code with the group spill, and it gave the lower
latency beside a slow zone. The proportional one was a throwaway build. Rejected: letting the failover budget go into debt (8.4% instead of 9.7%, but it leaves no budget for a zone that then fails),
and holding the slots of winning failovers (9 slow-zone cases failed).

The pause on real servers, each limited to 2,800 reads a second by a delay loop; two runs each:

| Failed lookups in 7 s | 80% load | 91% load |
|---|---|---|
| Before | 10%, 10% | 18%, 19% |
| The proportional spill alone | 8.9%, 10% | 14%, 14% |
| The chosen rules | 1.4%, 0.8% | 4.7%, 5.6% |

Charging a hedge for each `OVERLOADED` reply cut the extra requests of the model at 130% load from 10.1% to 6.8% by itself, and its failures from 23% to 20%.
The rules add work to every lookup. With 512 in flight, four alternating runs gave 531,000 to 901,000 lookups per CPU-second before, and 499,000 to 938,000 on `f804841`.

Wrong method: a cgroup limit on IOPS. Once it throttled, the servers completed 12,500 reads a second instead of 18,000, so every variant seemed to collapse.

The unmodified programs, with CPU-limited servers (docs/client.md at `5cdcb9d` has the method). An old and a new cluster ran at the same time, each at a share of its own capacity:

| Failed lookups | `dc9a84e` | `7e8bba0` |
|---|---|---|
| Slow zone | 0.4%, 4.8%, 5.1% | 0, 0, 0 |
| Pause at 80% | 32%, 63%, 68% | 20%, 32%, 35% |
| 90% | 1.5%, 55%, 69% | 24%, 38%, 47% |
| 130% | 79%, 88%, 89% | 52%, 56%, 65% |

The machine was slow during that series (the load generator was up to 28 ms late), so "90%" was probably beyond the capacity. With the clients alternating on one cluster at 90% of a freshly measured capacity, neither
failed a lookup in four runs. p99 was 399, 303, 237 and 680 ms with `dc9a84e`, and 99, 99, 257 and 87 ms with `7e8bba0`.

**A second fault.** The promise check found that skipping silent replicas strands lookups when the own zone is slow and all others are cut off: 1.4-4.1% failed in the
model, against none before. Silent replicas now rank by the length of their silence, which alone left up to 1.6%, and are tried after a quarter of the timeout, which left none.
On real servers that run 2% of the time, with the only other zone paused, every client loses lookups: 0, 1,433 and 2,867 with `dc9a84e`; 588 to 1,299 with `ca68523`; and 47, 2,648
and 9,918 with `6cffd25`, the last on a busy machine. The runs are too few and too uneven to rank them. Whether the slow zone could carry that load at all was not measured.

## Tokens and paused routing sources
With both routing sources in a paused zone, a client refused valid tokens for 2.6 s, until the sources timed out. While a lookup waits for routing, it now asks four more servers.
The first form let these compete with the regular sources by freshness. In a cluster of over 32 servers they all came from the client's own stale zone and kept replacing each other, so no
source ever timed out, and the routing never arrived. Extra sources now last one maintenance interval, and two of them come from any zone.

## Descriptors
Overloaded clients connected to all 300 servers of the model. A group holds every partition, so two groups in different zones
cover the loss of two zones. By itself this cut the peak from 300 to 211 connections under overload, and from 185 to 150 after
the loss of a zone. A plain limit with LRU eviction was rejected by reasoning: a batch that needs more servers than the limit would close
its own connections. A limit without the exception for lookups that have no other replica failed lookups in the model when one group was left.

## Version tokens raise the floor
A token could apply to its own request only, which keeps a canary version from spreading. But then one client would return
version 5 for a request with a token and version 4 for the next request without one. So every delivered version raises the
floor. An invalid token still affects no other request, since only an activated version can be delivered. A shared gateway
keeps no floor, so there a token spreads nothing.

## Moving to a successor

The promise check found three faults on the path from a refused version to its successor, which the tests had covered with
single keys only:

- The move did not cancel a batch's other lookups, so one `getAll` returned 17 results of version 2 and 3 of version 1.
  Starting a request's lookups now always cancels the previous ones.
- A server that restarted during a coordinator outage looked like one that is a heartbeat behind, and lookups waited for it
  until their timeout (2,005 ms, against 1.6 ms with that server dead). The client now waits only for a server whose routing
  exists and advances, and tries a named successor first.
- The token of a delivered staged successor was refused. Trusting such tokens would let any caller read a version before its
  flip, so the client requests the predecessor and follows only an expiry error. The first form of this fix
  missed an activation that arrived during that request, and waited until the timeout; the repeated check caught it.

## Warm-up
Warming up with real keys would count as misses in the hit rate that decides a rollback. The warm-up instead looks up a
synthetic table whose requests travel as pings. In single runs on a busy machine the first lookup took 12.7 ms without it
and 8.3 ms with it, and the next seven 0.5 to 2.4 ms against 0.3 to 1.3 ms. Argument validation, which the warm-up had skipped,
was then added to it, which gave 4.3 ms.

With every server killed, the first `UnavailableException` took 9.5 ms against a limit of 5 ms, and later ones 0.6 ms. The
warm-up now ends with a failing lookup. In three runs of 1,000 errors the first took 0.8, 0.9 and 2.7 ms, and the slowest 4.4 ms.

## Package dependencies
`client`, `embedding`, `internal` and three of its subpackages formed one import cycle. Four classes of `client` and three of `embedding` imported the implementation, which imports both.
The utility classes of the API now lie below it, in `internal.support`. The settings' parser moved to `embedding`, and everything that constructs a client to `factory`, the top layer.

One edge remains: `FlipstoreClientBuilder` calls `ClientFactory`. `FlipstoreClient.builder().build()` must reach an implementation of an interface in its own package. `ModuleDependencyTest` allows only that edge. Rejected by reasoning:
- `ServiceLoader` or reflection: it hides the edge from the compiler, and breaks in a shaded jar that does not merge service files.
- The API's types in another package than the builder: it breaks every program.

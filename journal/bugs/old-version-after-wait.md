# A client that started after `--wait` read the old version

**Found by** a model that followed up on known issues (`followup-k12`).

**How it showed.** One of a zone's three servers lost the coordinator, and `push --wait` reported version 2 as live. With the other two paused, `flipstore get` returned version 1.

**Cause.** After one second, a starting client accepted stale routing from any single server, which still held a lease on version 1.

**Fix.** Without fresh routing, a client needs the routing of most servers of one zone. The leader reports a publish as live only when no zone has such a majority
without the last flip, or when the previous version's leases have ended. The two sets then always share a server.

| Option | Verdict, by reasoning |
|---|---|
| The sidecar's quorum, most servers of most zones | No client could start in a cut-off zone. That quorum also knows only the announcement, not the flip |
| All servers of one zone | Needs no rule in the leader, but one dead server would stop every start in a cut-off zone |
| Most servers of one zone, with no rule in the leader | A minority can cover a zone, so the zone can flip without the majority |
| Most servers of one zone, and the leader waits | Chosen |

A model testing this fix showed two gaps. A publish after a drop had no older version to wait for, and so was live while a cut-off zone served the dropped one (`client-1`). It now waits for that zone too.
The wait also blocked the next publish until the deadline (`client-2`), and no longer does.

**Cost.** A client that reaches only a stale minority of each zone fails its lookups. `build()` still returns, but only after `bootstrap_timeout`.
A publish stays pending, for at most its deadline, while most servers of a zone are down or cut off, even if the rest cover the zone. Its flips are not delayed.
A rollback is an emergency and does not wait; its outcome already names an unreachable zone.

**Tests.** `StaleStartTest` and `ZoneMajorityScenarioTest`. The first fails without the client's wait. Five cases of the second fail without the leader's wait, and the sixth if that wait blocks the next publish.

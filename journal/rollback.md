# What a rollback chooses, and whom it reaches

**Problem.** With zone c's servers dead, its clients and clients with no zone read the abandoned build from other zones
for 29 minutes: the zone never covered the rollback, so the old version stayed active.

| Option | Result |
|---|---|
| A minimum version in the routing | Not built. Released clients would ignore it. |
| Flip unreachable zones only | Not built. A reachable zone with a stalled download would still serve the abandoned build until the deadline. |
| Flip every zone that is still on an abandoned build, 3 heartbeat intervals after the last flip | Chosen. The abandoned version retires, so servers refuse it to every client. In `RollbackScenarioTest` that takes under 7 simulated seconds with a dead zone and with a stalled one. |

The cost is an exception to P4: a zone that lacks the rollback's files reads them from other zones. The simulation's
coverage checks allow that flip. Without any fault it sent a lookup to another zone in 2 of 30,000 seeds, where zones
finished downloading a rollback's files more than 3 s apart.

**Target.** After good, bad, bad, the previous build id held the same bad data. Versions are now compared by the manifest's
content digest, and servers retain the last version with different data, so that rollback still needs no download. Builds
without a digest are compared by id.

**Successor.** With the coordinators down at a deadline, the expiry error named a version with a corrupt partition. A lease
now says whether each partition of the version has been verified by some server. Waiting for a complete copy in every zone
was rejected: one stalled zone would turn an outage of the coordinators into failed lookups everywhere.

**Data time.** Treating a build's creation time as its data time was rejected: after one undated push at noon, that day's
export dated 06:00 would be refused. Data times are compared only with data times, an undated version inherits the last one,
and build times decide the remaining cases.

## Coverage, again

The exception to P4 above was a mistake. In `roll-back-with-downloads`, `8320343` flipped two zones that had no files and reported `live`, and killing one server then
failed 671 lookups. Only an unreachable zone is now flipped early. The first flip waits for two covered zones: with one, the same kill fails that zone's lookups,
and waiting for all would let one stalled zone keep the bad build everywhere. The scenario now has no failed lookup. The cost is that a reachable zone
with a stalled download serves the abandoned build until the deadline.

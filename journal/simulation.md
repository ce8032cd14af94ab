# The fault simulation

**Problem.** Show that P1 to P4 hold under fault combinations too rare for tests on real processes, and that the
simulation would notice a missing rule, without shipping switches that turn rules off.

**Removing rules.** Flags or injected strategies would put unsafe code paths in the product. The test instead
loads a second copy of the classes with one method body replaced through the JDK's class-file API. All 19 removals
are detected, each within the first 50 seeds. At first two were not detected in 2,000 seeds, and one needed 1,484.
The models were too kind: clients learned routing with no delay, and no rollback ever came just before the loss of
the quorum's state. Both were added.

**Speed.** Leader rounds of 500 ms, a 60 s deadline and about a dozen servers give about 20 ms per seed, so
100,000 seeds take two minutes on 16 threads.

| Seeds run | Violations | Cause |
|---|---|---|
| 2,000 | 180 | A rollback set the staged version's outcome before removing it, so it stayed leased past the deadline (P3) |
| 6,000 | 3 | Handover to a server with no lease on a rollback version; an early forced flip; a checker fault |
| 8,000 | 2 | A checker fault |
| 37,000 | 6 | Of the four examined: three early forced flips by a new leader, and a replaced candidate that held the only usable copy |
| 100,000 | 3 | A zone counted as silent for a whole lease although one heartbeat had renewed its leases; promotion on presumed readiness; another early flip |
| 100,000 | 1 | Owner and candidate both lost |
| 100,000 | 0 | |
| 40,000 new ones | 1 | After two failovers, a lease cut short for lack of witnesses was taken for the true expiry, and a zone flipped early |
| 60,000 new ones | 1 | Owner and candidate both lost, under a leader that had heard from neither |
| All 200,000 | 2 | The same, with the opposite tie-break; see placement-and-repair.md |
| All 200,000 | 0 | |
| 100,000 new ones, from 1,000,000 | 1 | P3: a new leader dated a lease report by the arrival of the previous heartbeat. Inferred from the trace: two late heartbeats of a killed process. It now dates a report by the routing revision in it |
| 300,000 new ones, from 2,000,000 | 3 | Handover to a replica whose lease, cut short by a new leader, ended before the old owner's |
| 100,000 new ones, from 3,000,000 | 0 | |

The first 2,000 seeds exposed only the first of these bugs. The last run is an independent sample, but earlier samples
found about one violation in 100,000 seeds, each needing several overlapping faults, so more may remain.

**The two checker faults.** The identity check counted a process as accepted for 5 s after its last heartbeat,
which is wrong across a `decommission`; it now requires interleaved acceptances of two processes. The coverage
check counted a finished download whose report had reached no leader as a serving replica; it now counts only
replicas that the routing lists as ready. The removal tests for both invariants still fail as they should.

## 100,000 new seeds on 3e10c055

Three cores ran them in 55 minutes, beside other tests for part of that time: about 600 seeds per core-minute. A seed now costs 100 ms, and most in the ranges with suppressions.

| First seed | Seeds | Events beside the common faults | Failed |
|---|---|---|---|
| 2,420,000 | 40,000 | Suppressions. Some have a dataset, fleet splits, bad builds and delayed commands, or zone changes | 2,453,584 |
| 2,820,000 | 40,000 | Zones that join, leave and are replaced, and downgrades. Some have a dataset, fleet splits or the commands | 2,859,961 |
| 3,870,000 | 5,000 | Bad builds and delayed commands | |
| 7,700,000 | 5,000 | Patches | |
| 17,700,000 | 5,000 | A dataset | |
| 107,700,000 | 5,000 | Restores from the bucket of 0.3.0 | |

No seed broke P1 to P4. Both failures were errors of the simulation, and both seeds are now in `FaultSimulationTest`. Only they, and some of the committed seeds, ran again after the corrections.

- **2,453,584.** A zone never flipped to a suppression, which an operator's rollback then cancelled. All zones became unreachable, and the leader gave up the rollback 10 s before that zone's leases ended, and published the served build again.
  The checker counted the deadline from the rollback, because it knew only publishes and restores as cancelled. It now counts from the suppression while a zone is below it, with the same bound.
- **2,859,961.** A server was downgraded and then lost. The leader refused to remove another zone, since that raises the feature level, and named the server to decommission. The simulated operator only repeated the removal.
  It now decommissions such servers after one deadline. The time limit and the required final state are unchanged.

**Not covered.** These zones start with at most four servers, so the seeds do not test the rule for a shared slow start, which needs nine. A review found [a bug in it](bugs/slow-start-left-a-rate-of-zero.md).

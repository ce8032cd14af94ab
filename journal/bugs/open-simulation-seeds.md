# Eight of 100,000 new simulation seeds fail

**Found by** the simulation, on 6b86b41f: 40,000 seeds from 3,100,000, 20,000 each from 200,000 and 11,000,000, and 10,000 each from 4,600,000 and 5,100,000.
No seed gave a wrong answer, a backward version or a missed deadline.

**How it showed.** Seven seeds break P4 in one way. An operator rolls back a pending swap, one zone flips to the rollback, and 3 s later an unreachable zone is flipped off the
cancelled version, which it covers. In seed 3,120,783, a table without a live version is still pending after the faults have ended, and its servers are stragglers.

**Cause.** Not established. The checker allows that flip only 3 s after a zone covers the rollback. A rollback now inherits the deadline of the cancelled version's predecessor,
so its first flip may be a forced one without coverage. If so, this is a side effect of the [fix for late rollbacks](late-rollback-spread-cancelled-build.md), whose bug was worse.
The last seed may be a [restored corrupt build](restored-corrupt-build-pending-forever.md) whose rebalancing counts as progress.

**Fix.** None yet. One to try: start the 3 s in `Rollout.advanceRollout` when a flipped zone first covers the rollback, instead of at the last flip.

**Tests.** `FaultSimulationTest.unreachableZoneLeavesACancelledVersionOnlyForACoveredRollback` and `swapOfATableWithoutALiveVersionEnds`, both expected to fail.

# An unreachable zone was flipped to a rollback that no zone could serve

**Found by** the simulation, in 7 of 100,000 new seeds on 6b86b41f.

**How it showed.** An operator rolled back a pending swap, one zone flipped to the rollback, and 3 s later an unreachable zone was flipped off the
cancelled version, which it covered. Its lookups could fail (P4).

**Cause.** The 3 s ran from the last flip. Since the [fix for late rollbacks](late-rollback-spread-cancelled-build.md), a deadline can force that flip in a zone without coverage.

**Fix.** They run from the time at which a flipped zone first covers the rollback, if that is later.

**Tests.** `FaultSimulationTest.unreachableZoneLeavesACancelledVersionOnlyForACoveredRollback`.

# A rollback waits for a dead zone that has its build (open)

**Found by** a model testing the core (`core11-3`).

**How it showed.** A bad version was published while zone c was down. `rollback --wait` then stayed pending for 29 minutes.

**Cause.** An unreachable zone was flipped only away from an abandoned build, and zone c had never left the rollback's build.

**Tried.** Flipping every unreachable zone, and then only one that has the rollback's builds. Both failed P4 in the simulation: a zone that is cut off gets no lease on the new number, so it stops serving the right data.

**Test.** `CanaryScenarioTest.rollbackDoesNotWaitForADeadZoneThatNeverHadTheCancelledVersion`, which is expected to fail.

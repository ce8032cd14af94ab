# A restored corrupt build stayed pending while partitions were rebalanced

**Found by** the simulation, in seed 3,120,783.

**How it showed.** A table without a live version was still pending after the faults had ended.

**Cause.** A [restored build that was never live](restored-corrupt-build-pending-forever.md) is rejected once downloads have stalled for half a deadline. The corrupt partition moved from one
straggler to the next, intact partitions moved to balance the load, and their bytes counted as progress.

**Fix.** Progress is now a partition that a zone did not have before, of any build. A bucket outage restarts the interval, so a build is no longer rejected directly after one.

**Tests.** `FaultSimulationTest.swapOfATableWithoutALiveVersionEnds`.

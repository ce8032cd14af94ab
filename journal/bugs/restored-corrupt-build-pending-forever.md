# A restored corrupt build stayed pending indefinitely

**Found by** the simulation, in seeds 3,052,648, 3,058,888 and 4,501,562, after the restore was rewritten.

**How it showed.** A restore from the bucket alone published the newest build again. That build was corrupt and had never been live, and its swap never ended.

**Cause.** A restored version without a live predecessor had no deadline, so that servers which start late cannot lose a table.

**Fix.** It is rejected if it has a build that was never live, and reachable servers have downloaded nothing from a healthy bucket for half a deadline.
Falling back to the previous build was ruled out: the bucket may lack the newer one's flip, so deleted keys could return. `purge` refuses in this state, and `rollback` works.

**Tests.** `FaultSimulationTest.restoredBuildThatIsCorruptAndWasNeverLiveIsRejected`.

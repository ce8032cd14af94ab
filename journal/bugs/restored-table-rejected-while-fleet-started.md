# A restored table was rejected while its new fleet was starting

**Found by** a model testing the operator's tools (`operator-1`), as a regression of 2efd42b2.

**How it showed.** After a forced restore, too few servers ran for one swap deadline. The intact table was rejected, and was not served when the other servers had started.

**Cause.** Simulation seeds had shown that a restored corrupt build stays pending indefinitely, so 2efd42b2 rejected a build that was never live once nothing had been downloaded for half a deadline.
A lack of space or of servers' access to the bucket looks the same, and a bucket of 0.3.0 does not say which builds were live.

**Fix.** That rule is removed, because it was worse than the wait. A restored table without a live version waits for its files, `status` names what fails, and a publish or a rollback supersedes it.
Falling back to the previous build was ruled out: the bucket may lack the newer one's flip, so deleted keys could return.

Ending the swap on reports of a checksum mismatch alone was ruled out too. `restoredCorruptBuildGoesLiveAfterItsRepair` requires that the same table is served after a repair without any command, which needs a pending version.

**Changed test.** After its faults, the simulation publishes over such a corrupt build, requires that this publish goes live, and still requires that every swap ends. An earlier form repaired the file,
which a review judged weaker. The publish is still a step that the earlier simulation did not need, so `RestoreScenarioTest.swapOfARestoredCorruptBuildEnds` is an expected failure.
The rollback checker learned that a version which was rolled back before a restore is no rollback target after it (seed 3,202,190).

**Tests.** `RestoreScenarioTest.interruptedSwapWaitsForServersThatCanDownloadIt`, `publishSupersedesARestoredBuildThatIsCorrupt` and `FaultSimulationTest.publishSupersedesARestoredCorruptBuild`.

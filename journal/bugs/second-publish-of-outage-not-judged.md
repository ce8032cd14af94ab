# The second publish of a zone outage was never judged

**Found by** a model testing the core (`core11-2`).

**How it showed.** With zone c down, clients without a zone stayed on version 1 while the other zones flipped to 2 and then to a bad 3. When c returned, version 3 went live.

**Cause.** Version 2 retired before anybody had read version 3, which left no baseline.

**Fix.** A swap that waits only for an unreachable zone yields to the next publish, unless it has too few lookups for a verdict and older versions still get enough. Keeping version 2 as the baseline
would alone pass two bad builds in a row.

A model testing this fix got past the wait with a rollback, an idle table of the dataset, or a pause in the lookups (`swaps12-1`). So the baseline is now kept as well, while a zone is on an older version.
Decommissioning the dead zone moved the clients without a check (`swaps12-2`), and now counts as a flip. The first form also held back forced publishes, and those of tables with too few distinct keys for any verdict (`swaps12-4`).

A restore shortly after the publish repeats the version with nearly the same deadline (`swaps12-5`). P3 makes the repetition flip before the dead zone does, so no client ever reads the judged version.
The repetition now has the baseline of the version that it repeats. The first form also judged a repeated rollback, and so undid it (`swaps13-1`).

A forced publish of another table carried an unjudged build along (`swaps13-2`), and now waits. A restore retired a kept baseline before the version that it repeats (`swaps13-3`); the newer one now retires first.
Their tests are `forcedPublishOfAnotherTableWaitsForTheCheckOfTheBuildThatItCarries` and `restoreKeepsTheBaselineOfAnUnjudgedVersion`.

A pause in the lookups ended the wait (`swaps14-1`), which now lasts until the version has its lookups. A restore took a rollback of 0.3.0 for a publish and judged it (`restore14-3`); no version is now compared with an abandoned one.
Their tests are `pauseInTheLookupsAdmitsNoPublishBehindAnUnjudgedVersion` and `rollbackThatARestoreRepeatsIsNotJudged`.

**Open.** A kept baseline cannot be evicted, so on full disks it delays even a forced publish (`swaps13-4`). The fix stays, because an unjudged build is worse. `baselineYieldsItsSpaceToAForcedPublish` is expected to fail.

**Cost.** That publish waits until the zone returns or the deadline passes. Its clients could not have read it earlier. A rollback does not wait. Until then, the baseline's files cannot be evicted.

**Tests.** `CanaryScenarioTest.publishWaitsWhileTheClientsOfAnUnjudgedVersionReadItsPredecessor`, `publishAfterARollbackInAZoneOutageIsJudgedWhenItsClientsArrive`, `swapThatARestoreRepeatsInAZoneOutageIsJudged`, `rollbackThatARestoreRepeatsIsNotJudged`, `versionIsJudgedAfterADeadZoneHasBeenDecommissioned` and `publishInAZoneOutageDoesNotWaitIfItIsForcedOrNoVerdictCanFollow`.

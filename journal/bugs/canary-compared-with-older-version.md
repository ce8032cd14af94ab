# With a zone down, the canary check undid two saved versions

**Found by** a model testing the coordinator (`coordinator-1`).

**How it showed.** Version 2 deleted most keys, with `--force`. Version 3 passed its check, and was then rolled back to the build of version 1.

**Cause.** Version 2 retired while version 1 stayed active for the dead zone. The check took whatever was still active as its baseline and as the rollback target.

**Fix.** `Dataset.getPredecessors` returns nothing once a version in between has retired, which ends the check. Keeping version 2 active instead would have needed disk space for one more version.

**Tests.** `CanaryScenarioTest.versionIsNotComparedWithOneThatOnlyADeadZoneHas`, and the invariant `SAVED_VERSION_KEPT`.

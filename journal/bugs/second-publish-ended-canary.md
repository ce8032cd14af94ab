# A second publish turned off the running canary check

**Found by** a model testing the coordinator (`coordinator-4`).

**How it showed.** With one zone down, a version with wrong keys stayed in service for as long as the next one downloaded.

**Cause.** Admission passed a version that was still being observed, and the check was skipped whenever any version was downloading.

**Fix.** Admission and the next first flip wait for the observation, and only a pending rollback ends the check. If the check fails beside a download, the rollback cancels that version, so it is [retried](restart-rolled-back-saved-version.md) unless it carries a failed build.

**Tests.** `CanaryScenarioTest.publishWaitsForTheCanaryCheckOfTheLastReachableZone` and `versionIsJudgedWhileALaterOneDownloadsAndThatOneStillGoesLive`, and the invariant `CANARY_JUDGED`.

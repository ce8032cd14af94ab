# A restore lost a swap whose retry was waiting for the bucket

**Found by** a model testing restores.

**How it showed.** All processes restarted during a swap and a bucket outage. The leader rolled the swap back for a lack of leases, and reserved its retry. A restore then served the old build for good.

**Cause.** A reserved version is in no routing, and the bucket had no record of the retry. So the rollback looked final.

**Fix and cost.** The table's routing has an optional flag while a retry waits (`TableRouting.HAS_WAITING_RETRY`). The restore then resumes the cancelled version, with its checks and its key.

A model testing this fix found that it also spared a version that the same rollback had left after a failed canary check. Such a version is marked as rolled back again.

A model testing this found that a rollback which had not flipped was discarded too, so the bad build was served for the retry's whole download (`history13-1`). That rollback is now repeated instead.

**Open.** In that case the retry is lost again, because a restore publishes one version. `restoreResumesTheRetryBehindARollbackThatHasNotFlipped` is expected to fail.

**Tests.** `RestoreScenarioTest.restoreRepeatsARollbackThatHasNotFlippedAtOnce`, `OldDiskRestoreScenarioTest.swapWhoseRetryTheBucketLacksIsResumed` and `RestoreScenarioTest.failedCanaryCheckSurvivesARestoreWhileALaterRetryWaits`.

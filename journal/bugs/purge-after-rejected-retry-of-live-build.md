# After an upgrade, a rejected retry of the live build hid a failed swap from `purge`

**Found by** a model checking a record of requests against the promises.

**How it showed.** A build went live under release 0.3.0. After the upgrade, its publish was repeated and rejected during the swap of a later build, which was then rolled back. `purge --wait` succeeded, although the data that the later build was to replace was served.

**Cause.** Release 0.3.0 stores no order of requests, so the live build counted as the last one requested. `TableRecord.findFailedPublish` chose its rejection, found that the build was served, and reported no failure.

**Fix and cost.** The rejection of a served build never hides a failed swap. There is no cost.

**Test.** `PublishOrderScenarioTest.rejectionOfTheLiveBuildAfterAnUpgradeDoesNotHideAFailedSwap`.

# `purge` succeeded after an earlier build had superseded a later one

**Found by** a model testing the fix of [an earlier bug](purge-after-repeated-earlier-publish.md).

**How it showed.** The swap of a build without some record was pending, and `publish --force` of an earlier build superseded it. `purge --wait` succeeded, although the live build had the record.

**Cause.** `TableRecord.findFailedSwap` read only the outcome of the newest publish.

**Fix.** It first reads the outcome of the publish whose build was requested last.

A model testing this found that a build from before an upgrade counted as requested last (`restore14-4`). The order now starts with the builds of the table's versions.

**Cost.** An operator who deliberately supersedes a later build needs `purge --force`.

**Tests.** `PublishOrderScenarioTest.forcedEarlierPublishThatSupersedesALaterSwapIsAFailureOfThatSwap`, `forcedPublishOfTheLiveBuildAfterAnUpgradeIsAFailureOfTheSwapThatItSupersedes` and `laterPublishThatSupersedesASwapLeavesNoFailure`.

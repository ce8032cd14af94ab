# A delayed DELETE removed a manifest after a restore or under a 0.3.0 leader

**Found by** a model reading the code.

**How it showed.** In a test, cleanup's request to delete a manifest timed out. A leader without the previous state accepted the build, although that request could still arrive.

**Cause.** Only the coordinators' state recorded a started deletion. A restore loses it, and release 0.3.0 erases it.

**Fix.** Before the first DELETE, the leader adds `retired_after_version` to the id's record in `build-ids/`, and then confirms its leadership. Releases 0.2.0 and 0.3.0 compare the record's bytes, so they refuse the build too.
The write can itself arrive late. Its writer is then deposed and deletes nothing, so a publish record above that version number cancels the retirement.

**Cost.** Each deleted build takes two more reads, a write and a commit, and each publish one more read for each table. The id of a finished build that was never submitted can no longer be reused after its deletion, since a late DELETE would hit the new build.
`BucketCleanerTest.idOfBuildThatWasNeverPublishedCanBeUsedAgain` required that reuse. `idOfUnfinishedBuildCanBeUsedAgain` and `idOfDeletedBuildThatWasNeverPublishedIsNotUsedAgain` replace it.

**Still open.** A full store refuses the write, and only deletions can free it, so the third failed attempt deletes without the record. No fix exists for that case: the bucket can store nothing, and the coordinators' disks are lost.
`LateBucketRequestTest.restoreKeepsADeletionThatStartedInAFullStore` is expected to fail.

**Tests.** `LateBucketRequestTest.restoreKeepsAStartedDeletion`, which now asserts the refusal instead of a field of the snapshot, `releasedLeaderRefusesABuildWhoseDeletionHasStarted`, `unboundIdStaysRetiredAfterAnInterruptedDeletion`,
`deposedLeaderSendsNoDeleteAfterItsRetirementWrite`, `lateRetirementDoesNotApplyToABuildOfALaterVersion` and `fullStoreDoesNotStopADeletion`.

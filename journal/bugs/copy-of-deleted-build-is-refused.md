# A deleted build that is copied back cannot be published

**Found by** a model testing the fix of [an earlier bug](late-delete-after-restore.md), which caused it.

**How it showed.** Retention deleted a build, and the operator copied its objects back from a backup. `publish --force` answered that the build "is being deleted".

**Cause.** A deletion retires the build's id permanently. A store's client can repeat a DELETE, so the first request can arrive after the deletion has finished.

**Still open.** No fix was attempted. The earlier fix stays, because its bug was worse: a late DELETE removed the manifest of a published build, whereas this refusal loses no served data.
The error now says that the build may already be deleted, that a copy is refused too, and to build the table again with a new build id.

**Test.** `BucketCleanerTest.deletedBuildThatIsCopiedBackCanBePublished` is expected to fail.

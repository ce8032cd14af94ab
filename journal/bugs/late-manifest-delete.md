# A delayed DELETE removed the manifest of a build that had been published again

**Found by** a model reading the code.

**How it showed.** In a test, cleanup's request to delete a manifest timed out, the build was published, and the request then arrived. The published build had no manifest.

**Cause.** A deletion could be abandoned, although its request could still arrive. Cleanup wrote the manifest back once, which a later arrival undoes.

**Fix.** The leader commits the start of a deletion (`ControlRecord.buildDeletions`) before the first request. Every leader then refuses to publish, stage or roll back to that build, and resumes the deletion until the build is gone.

| Option | Verdict |
|---|---|
| Keep the manifest in memory, and write it again when it is missing | The first fix, now removed. A new leader has no copy, and the manifest is missing for up to 2 s. |
| A marker in the bucket before the first request | By reasoning: a full store refuses it, so it could never free space, and the marker's own write can arrive late. |
| A record in the replicated state | Chosen |

**Cost.** An expired build whose deletion was interrupted is no longer a rollback target, even if its files are intact. Each deleted build changes the events document twice. The deletion of an unpublished build now ends with the check for a lost bucket, as that of a published one did.

A restore loses the record, as does a leader of a release up to 0.3.0, so [the id is also retired in the bucket](late-delete-after-restore.md).

**Tests.** `LateBucketRequestTest.buildWhoseDeleteMayArriveCannotBePublished` and `newLeaderFinishesAnInterruptedDeletion`. They replace two tests that published such a build past the bucket's checks and required its manifest afterwards.

A related lead was refuted: of two new clusters that race for `cluster.json`, only one claims the bucket, because the marker is created conditionally and read back (`onlyOneOfTwoNewClustersClaimsTheBucket`).

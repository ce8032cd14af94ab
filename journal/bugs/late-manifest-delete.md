# A delayed DELETE removed the manifest of a build that had been published again

**Found by** a model reading the code.

**How it showed.** In a test, cleanup's request to delete a manifest timed out, the build was published, and the request then arrived. The published build had no manifest.

**Cause.** Cleanup wrote the manifest back once, which a later arrival undoes.

**Fix and cost.** The leader keeps the manifest of each abandoned deletion in memory. While the cluster needs that build, each cleanup pass (every 2 s) sends one `HEAD` request, and writes the manifest again if it is gone.

**Still open.** A new leader does not have that copy. `LateBucketRequestTest.newLeaderWritesTheManifestAgain` is expected to fail. Closing it needs a durable record of each deletion before its first request, which would refuse a rollback to an intact build whenever a deletion was interrupted.

**Test.** `LateBucketRequestTest.manifestIsWrittenAgainAfterALateDelete`.

A related lead was refuted: of two new clusters that race for `cluster.json`, only one claims the bucket, because the marker is created conditionally and read back (`onlyOneOfTwoNewClustersClaimsTheBucket`).

# A restore deleted every copy of a rollback target whose manifest was missing

**Found by** a model testing the operator's tools (`operator-2-restore-deletes-rollback-target`).

**How it showed.** The bucket came back from an older backup, or lacked one manifest. After a restore, servers and bucket deleted the retained build without a warning, and `rollback` reported it as purged.

**Cause.** Releases up to 0.3.0 record no purge, so the restore inferred one from a missing manifest. It did so for every bucket.

**Fix.** A purge is inferred only if the bucket has the build's publish record, and the table's snapshot is absent or from an earlier term than the routing. Every leader of this release writes a snapshot in its term. The restore names the build in either case.

**Cost.** None measured. After a leader of 0.3.0, a lost manifest still cannot be told from a purge, and serving purged data would be the worse error.

**Tests.** `RestoredFactsScenarioTest.rollbackTargetWithoutAManifestIsKept` and `purgeThatIsInferredFromAReleasedBucketIsNamed`.

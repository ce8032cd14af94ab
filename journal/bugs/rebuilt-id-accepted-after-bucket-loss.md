# After a bucket loss, another build was accepted under the live build's id

**Found by** a model testing the operator's tools (`operator-6-rebuilt-id-accepted-after-bucket-loss`).

**How it showed.** The bucket returned from an older backup, and a job ran again with its idempotency key. `publish` reported the version as live, but no server could use the new files.

**Cause.** Only the bucket's binding of an id detected its reuse, and the backup lacked it.

**Fix and cost.** The leader also compares the build's creation time with that of the version or staged build that has its id. The manual's repair step now asks for a new key.

A model testing this fix saw that `rollback --to` skipped the comparison, and stalled on files that the servers refused. It now makes the same check.

**Tests.** `RestoredFactsScenarioTest.idOfAKnownBuildIsRefusedForAnotherBuild` and `rollbackToARebuiltIdIsRefused`.

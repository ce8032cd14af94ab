# After a restore without the live manifest, publishes were rejected

**Found by.** A model testing leads from a code review (leads-7).

**How it showed.** Every unforced publish failed with "the key column changed from ''".

**Cause.** Unknown columns were stored as empty ones, and compared.

**Fix and cost.** Unknown columns are not compared, and the restore names the missing manifest. The record count is still checked, from the
snapshot.

**Test.** `RestoreScenarioTest.publishIsAcceptedAlthoughTheLiveManifestIsGone`.

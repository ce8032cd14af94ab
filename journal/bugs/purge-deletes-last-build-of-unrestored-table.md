# `purge` deleted the only build of a table that a restore had left unserved

**Found by** a model testing the operator's tools.

**How it showed.** An operator rolled back to a purged build under a leader with an old disk. The restore served nothing, and an unforced `purge` deleted the last live build.

**Cause.** The restore recorded a failed publish only for a missing manifest, and only for that table of a dataset.

**Fix and cost.** Every table whose newest version is not served gets that record, which a publish or a rollback clears. Retention keeps the last live build that is not purged.

**Test.** `OldDiskRestoreScenarioTest.rollbackToAPurgedBuildLetsNoPurgeDeleteTheLastBuild` and `RestoreScenarioTest.siblingOfATableWithoutItsNewestManifestRefusesAPurge`.

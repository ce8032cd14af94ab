# The rollbacks that a restore advised did not serve the dataset

**Found by** a model testing restores.

**How it showed.** A restore left a dataset unserved whose join had been interrupted. It advised one `rollback` for each table, and the second was refused. After an interrupted rollback, it named the version that the operator had left.

**Cause.** The advice named each table's last live version. Before a join, no such version has all tables, and the join itself was never live.

**Fix.** The restore names one version for the dataset: the newest that was live or is a join, and that no rollback has left. While a dataset serves nothing, a rollback accepts a join that never went live, since it repeats live builds.

**Tests.** `OldDiskRestoreScenarioTest.advisedRollbacksServeADatasetWhoseJoinWasInterrupted` and `advisedRollbackServesTheTargetOfAnInterruptedRollback`.

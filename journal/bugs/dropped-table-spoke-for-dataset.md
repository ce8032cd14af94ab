# Commands took a dropped table's version for its dataset's

**Found by** a model testing the core (`core11-4`, `core11-5`).

**How it showed.** `rollback --to 1` was refused as "dropped" if a dropped table had its own version 1 before it joined. `wait DATASET` and a retried `dataset rollback` reported a served version as dropped.

**Cause.** Each took the first table in name order.

**Fix.** A target number is looked up in the named table's history, and then in the dataset's. An outcome comes from a table that has not been dropped.
A model testing this dropped the table during the wait (`client12-2`), so a command now continues with another table that it named.
That first took a table's name for its dataset's if both were equal (`client12-4`).

**Tests.** `DatasetOutcomeTest`, `DatasetCommandsTest.nameThatADatasetSharesWithADroppedTableMeansThatTable`, `DatasetScenarioTest.rollbackTargetIsNotTheEqualNumberOfADroppedTableThatJoinedLater` and `DatasetCommandsTest.droppedTableDoesNotDecideTheOutcomeOfItsDataset`.

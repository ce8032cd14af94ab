# A refused purge of a dataset had already purged other tables

**Found by.** A model testing the operator's tools (tools-7).

**How it showed.** `purge DATASET` exited with 1 for its second table, after it had deleted the first table's rollback target.

**Cause.** The command purged one table after another, and each request checked only its own table.

**Fix and cost.** For a dataset, each request checks all of its tables.

**Test.** `PipelineTest.refusedPurgeOfADatasetBarsNoBuildOfAnyTable`.

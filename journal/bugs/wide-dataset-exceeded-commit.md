# A dataset of wide tables could not be rolled back

**Found by** a model testing the fixes of the coordinators (`limits-1`).

**How it showed.** With four tables of 16,000 columns and 375-character names, the canary check's rollback never committed. Each attempt ended the leader's term, and the bad build reached every zone.

**Cause.** A dataset's change rewrites all its tables in one ZooKeeper transaction, with the columns of each placed version. The third version took it past 64 MiB.

**Fix.** `publish`, `stage` and `dataset create` refuse a dataset whose column names exceed 6 MiB. Storing columns in documents of their own would lift the limit, but release 0.3.0 refuses an unknown document.

**Cost.** A dataset above the limit must shrink before its next publish. One table of 16,384 columns can still have names of 376 bytes.

**Tests.** `WideTableScenarioTest.datasetWhoseColumnsWouldNotFitInACommitIsRefused`.

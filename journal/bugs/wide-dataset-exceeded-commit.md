# A dataset of wide tables could not be rolled back

**Found by** a model testing the fixes of the coordinators (`limits-1`).

**How it showed.** With four tables of 16,000 columns and 375-character names, the canary check's rollback never committed. Each attempt ended the leader's term, and the bad build reached every zone.

**Cause.** A dataset's change rewrites all its tables in one ZooKeeper transaction, with the columns of each placed version. The third version took it past 64 MiB.

**Fix.** `publish`, `stage` and `dataset create` refuse a dataset whose columns would take over 12 MiB per version in the compressed state, or whose names exceed 24 MiB. Storing columns in documents of their own would lift the limit, but release 0.3.0 refuses an unknown document.

**Cost.** A dataset above the limit must shrink before its next publish. One table of 16,384 columns can still have names of 376 bytes, whatever they are.

**A first limit was too low.** It counted 6 MiB of uncompressed names, and so refused 32 tables of 16,384 columns with ordinary names, which release 0.3.0 accepts. ZooKeeper limits the compressed size, so that is counted now.
With that dataset, 35-character names, 2 GB heaps and a whole cluster on three cores, three publishes took 21 to 30 s and a rollback 11 s. Some commits took over 1.8 s.

**Tests.** `WideTableScenarioTest.datasetWhoseColumnsWouldNotFitInACommitIsRefused` and `largestDatasetWithOrdinaryColumnNamesIsAccepted`.

# A forced restore of a large fleet always failed

**Found by** a model testing the operator's tools (`operator-4-forced-restore-exceeds-record-limit`).

**How it showed.** `coordinator restore --force` ended with "exceeds the size limit of 1048576 bytes" on each attempt.

**Cause.** The record of each absent server names every table, and the snapshot of all servers had the 1 MiB limit of small records.

**Fix and cost.** Snapshots may have 64 MiB: by calculation, 1,000 absent servers and 500 tables with names of the maximum length. Until those servers rejoin or are declared erased, each change of the list writes that much.

**Test.** `SnapshotStoreTest`.

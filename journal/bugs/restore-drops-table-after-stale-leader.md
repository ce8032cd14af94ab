# A restore dropped a live table after a leader with an old disk, and advised a purge

**Found by** a model testing restores (`restore5-1-restore-drops-table-after-stale-leader`). A regression of [an unreleased fix](backup-with-older-snapshots.md).

**How it showed.** The disks of the coordinator and the server returned to a backup from before a table's first publish, and started during a bucket outage. The restore then counted the table as dropped, `rollback` was refused, and the advised `purge` deleted the only build.

**Cause.** The restore assumed that a routing with a higher revision descends from the bucket's snapshot. That holds only within one leader's epoch.

**Fix.** A drop is inferred only within one epoch. Otherwise the table is kept with its history, but not served, also by a second restore. The warning names the `rollback --to` that serves it. `purge` refuses until a publish, a rollback or a drop, and retention keeps the last live build of a table that has no active version.

**Cost.** The operator must run that rollback. The report's script expects the restore itself to serve the table, so it still exits with 1. That was rejected: a bucket backup that lacks a drop and a purge leaves the same witnesses, and would serve the purged data.

A leader of this release now [marks its routing](restore-follows-routing-of-old-disk.md), so this cost remains only after a leader of release 0.3.0.

**Test.** `PossibleDropScenarioTest`.

A refused publish replaced the mark of such a table, so a second restore served it. The mark now stays (`PossibleDropScenarioTest.tableStaysUnservedAfterARejectedPublishAndAnotherRestore`).

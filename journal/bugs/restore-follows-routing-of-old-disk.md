# A restore followed the routing of a leader with an old disk

**Found by** a model testing restores.

**How it showed.** A leader started from an old disk during a bucket outage. The next restore undid a `stage` or an `unstage`, let that leader's automatic rollback replace later publishes, and left a table that the disk lacked unserved.
`coordinator restore` also reported an intact state until the disks were emptied.

**Cause.** That leader's revisions and transaction ids are above the bucket's, although its state is older. The restore and the start gate compared only those numbers.

**Fix.** Until a leader has compared its state with the bucket, its state and its routing name the last revision before the gap (`Routing.UNCHECKED_AFTER_REVISION`). A later snapshot proves that the disk was old.
The restore then treats the snapshot as the newer witness, and the start gate stays closed.

**Cost.** One optional field each in the routing, the state and a member's report. If the old leader served a version that the snapshot has retired, the table answers nothing until the servers have its newest build.
Coordinators that are still running must be restarted before the restore.

**Still open.** A leader of release 0.3.0 sets no such field, and its routing equals that after a drop which the bucket lacks. `OldDiskRestoreScenarioTest.tableThatTheOldDiskOfAReleasedLeaderLackedIsServed` is expected to fail.

**Tests.** `OldDiskRestoreScenarioTest` and `OldDiskRestoreTest`.

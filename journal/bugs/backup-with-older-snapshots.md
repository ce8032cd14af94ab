# After a backup of the bucket had returned, a restore served a dropped and purged table

**Found by** a model testing the operator's tools (`operator4-2-backup-with-all-publish-records-undetected`).

**How it showed.** The backup had every publish record, but predated a drop, a purge and a freeze. Repeating the commands wrote nothing, and a later restore undid all three without a warning.

**Cause.** The leader trusted its last snapshot for its whole term. The restore published a live version of an old snapshot again, although the servers' newer routing lacked the table.

**Fix.** The leader checks that each last snapshot exists, every three seconds and for a command that changes nothing, and otherwise writes another. Treating it as a loss was rejected, because the leader has all that is missing. The cleanup deletes a returned build that the history marks as purged. A restore counts a live table that a newer routing of the same leader lacks as dropped, and says so. [After a change of leader](restore-drops-table-after-stale-leader.md), it only leaves the table unserved.

**Cost.** One `HEAD` request per table and one for the servers, one at a time, with three seconds between passes. In a bucket outage, a command that changes nothing takes up to 0.5 s longer.

**What cannot be fixed.** If the coordinators' state is lost before a leader has seen the backup, no copy of a later freeze or purge exists. No record names the unpublished builds that a purge deleted, so the manual says to repeat purges after a backup.

**Tests.** `OlderBucketTest.lostSnapshotIsWrittenAgain`, `BucketCleanerTest.deletesPurgedBuildThatABackupHasReturned` and `RestoredFactsScenarioTest.tableThatANewerRoutingLacksStaysDropped`.

# A restore serves a table that a leader with an old disk had dropped (open)

**Found by** a model testing the fix of [an earlier bug](restore-follows-routing-of-old-disk.md), which caused it.

**How it showed.** A leader started from a backup during a bucket outage, and dropped a table that had a later snapshot. The `drop` took effect and exited with 1. The restore served the table again, with no warning.

**Cause.** That leader's routing looked the same after a drop as when its disk lacked the table, and the restore assumed the latter.

**Tried and undone.** The leader listed its drops in the routing, and the restore kept such a table unserved. A model testing that found the other tables of its dataset unserved and unprotected,
so that `purge` deleted their last build (`restore14-1`). It also missed a second drop (`restore14-2`). The earlier fix stays, because its bug lost saved versions, whereas this `drop` has exited with 1.

**Tests.** `OldDiskRestoreScenarioTest.tableThatTheOldLeaderDroppedIsNotServed`, which is expected to fail, and `tableThatWasPublishedAfterADropOnTheOldDiskIsServed`.

# A restore served a table that a leader with an old disk had dropped

**Found by** a model testing the fix of [an earlier bug](restore-follows-routing-of-old-disk.md), which caused it.

**How it showed.** A leader started from a backup during a bucket outage, and dropped a table that had a later snapshot. The `drop` took effect and exited with 1. The restore served the table again, with no warning.

**Cause.** That leader's routing looked the same after a drop as when its disk lacked the table, and the restore assumed the latter.

**Fix.** Until it has checked the bucket, a leader lists its drops in the routing (`Routing.DROPPED_VERSIONS`). If the bucket lacks one, the restore keeps the table unserved and says to repeat the drop or to roll back.
It does not complete the drop, because that leader did not know the table's later versions.

**Cost.** One optional routing field, which is absent once the bucket has been checked. The restore reads it only if no table of the dataset is still routed.

**Tests.** `OldDiskRestoreScenarioTest.tableThatTheOldLeaderDroppedIsNotServed` and `tableThatWasPublishedAfterADropOnTheOldDiskIsServed`.

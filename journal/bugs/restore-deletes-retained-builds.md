# After a restore, cleanup deleted builds that the policy retains

**Found by.** A model testing the operator's tools (operator-1, and later tools-5).

**How it showed.** With a retention of 30 builds for 90 days, the first scan after `coordinator restore` deleted every build that no server
held. After a rollback, `purge --wait` instead kept such a build as "newer".

**Cause.** The restore rebuilt the history from the routing and the last publish record. Every other build looked as if it had never been
published. Most restore bugs found at that time had that cause: the bucket lacked a fact, and the restore read its absence as permission.

**Fix and cost.** The leader now writes a snapshot of each table's settings and history, and of the list of servers, to the bucket after
each change. The restore merges it with the last 250 publish records and the routing. A bucket of an earlier release has no snapshot, so its
publish records become the history, and the restore prints a warning. Adding one attribute per missing fact was rejected: outcomes and
purges arise after the immutable record is written, and the next new fact would be forgotten again. Each change now costs about five small
bucket requests, off the leader's thread. No format version changed.

**Test.** `RestoreSimulationTest` restores at a random point of 300 random histories, with and without servers, and compares what is served,
retained, frozen and forbidden. `RestoreScenarioTest.retentionKeepsBuildsThatNoServerHolds` and `purgeBarsBuildsThatARollbackLeft` also run
on the records of 0.3.0.

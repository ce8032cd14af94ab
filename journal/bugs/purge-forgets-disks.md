# `purge --wait` succeeded while disks held purged data

**Found by.** A model testing the operator's tools (operator-5, operator-6, and later tools-3 and tools-8).

**How it showed.** The command exited with 0 after a server's id had been reused, with or without a `decommission`, and after a restore. A
decommissioned server could also rejoin on its old directory after a restore.

**Cause.** A server's record had room for one disk, which a successor overwrote. A restore lost decommissioned servers, disk ids and the
purge itself.

**Fix and cost.** A record lists all unerased data directories of its id, and the bucket has a snapshot of the records. Servers that a
forced restore does without count as unerased until they return. `decommission --previous-disks-erased` clears previous directories without removing
the server that now has the id. The cost is that command after each replacement of a data directory, even an erased one: the leader cannot
tell it from an unmounted one.

**Test.** `RestoreScenarioTest.purgeWaitsForThePreviousDiskOfAReusedId`, `purgeStillWaitsForDownAndDecommissionedServers`,
`purgeWaitsForTheDisksThatAForcedRestoreDidWithout` and `serverThatWasDownDuringTheRestoreCannotRejoinAfterItsDecommission`.

**The script.** That of operator-6 expects `drop` to exit with 0 while a server is down, which it no longer does. It passes once that exit
code is ignored. `purgeStillWaitsForDownAndDecommissionedServers` has its case: a drop and a purge while one server is down, and then a restore.

# A repeated `decommission --disk-erased` declared the current disk erased

**Found by.** A model testing the restore (restore-2).

**How it showed.** For a stopped server with a replaced data directory, the first run marked the previous directory as erased. The second removed the
server and marked its current directory too, so `purge --wait` succeeded while that one held purged files.

**Cause.** The [fix for reused ids](purge-forgets-disks.md) gave the option two meanings, selected by state that its first run changed.

**Fix and cost.** `--disk-erased` means what it did in 0.3.0. The separate `--previous-disks-erased` never removes a server, and is idempotent. It needs
a leader that is newer than 0.3.0, as does the record of previous directories.

**Test.** `ForcedRestoreScenarioTest.diskErasedNeverRefersToThePreviousDiskOfAMember`, `PurgeTest.previousDisksErasedKeepsAServerThatHasNoPreviousDisk` and
`RestoreScenarioTest.purgeWaitsForThePreviousDiskOfAReusedId`.

**The script.** It must pass `--previous-disks-erased`, since `--disk-erased` now states that the current directory is erased, on the first run too.

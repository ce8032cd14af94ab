# A saved version was rolled back for lack of space that retained files occupied

**Found by** a model testing the coordinator (`coordinator-2`, `coordinator-5`).

**How it showed.** A dead server's partitions were never reassigned, and `drain` was refused. A superseding publish lost its space when the earlier version flipped first.

**Cause.** Only admission evicted retained versions.

**Fix.** `RetainedFiles` evicts one whenever that lets a repair, a drain, a missing copy or an admitted download fit. It waits 90 s for an unhealthy disk first. A version also does not flip while its reserved successor needs its space, until its deadline is near.

**Cost.** On full disks, one failed server can evict a rollback version everywhere. A rollback then downloads it.

**Tests.** `SavedVersionScenarioTest.retainedFilesYieldToTheRepairThatASwapNeeds`, `retainedFilesYieldToADrain` and `supersedingPublishKeepsItsSpaceWhileItsRecordIsDelayed`.

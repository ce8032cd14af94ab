# A restart of every process rolled a saved version back

**Found by** the project's earlier tests (K5).

**How it showed.** A version that was still downloading was rolled back at once, and nothing published it again.

**Cause.** No server held a lease, so the new leader could not prove that the old version might still be served. That rollback is needed for P3.

**Fix.** The commit of the rollback also reserves the next number for the cancelled builds. It is committed once the rollback has flipped. A reserved version is durable and keeps its placement, so the retry needs no new state and no manifest. Waiting commands follow `retry_version`.

A model testing this fix showed that a leader of 0.3.0 never commits a reserved version whose record is marked as written (`swaps-3`). That mark is now stored only with the commit.

**Cost.** Servers may download again what they had of the cancelled version.

**Tests.** `SavedVersionScenarioTest.buildThatARestartRollsBackIsPublishedAgain` and `rollbackThatARestartUndoesIsRepeated`, and the invariant `SAVED_VERSION_KEPT`.

# A restore forgot a pending swap's kind, force and canary phase

**Found by.** A model testing the operator's tools (operator-4), and one testing leads from a code review (leads-3, leads-4).

**How it showed.** After a restore, the canary check undid a forced publish and an operator's rollback. A bad build that was in its canary
phase reached every zone.

**Cause.** Every restored version had the kind `RESTORE` and no force, and every activated version was restored as live.

**Fix and cost.** A swap that has flipped no zone is published again with its kind, force and idempotency key, which publish records now
carry too. One that has flipped some zones stays pending, and the restored version waits for it. A first attempt did not publish anything
above such a swap. The fault simulation then found 18 violations of the deadline in 4,000 histories: a rollback that no witness had seen set
a deadline that nothing enforced.

**Test.** `RestoreScenarioTest.pendingPublishKeepsItsForceAndItsKey`, `canaryCheckDoesNotUndoAPendingRollback`,
`rollbackThatOnlyServersKnowStillBarsWhatItLeft` and `runningCanaryCheckResumes`.

# A `drop` that was retried across a restore succeeded without an effect

**Found by** a model testing the fixes of restore (`restore2-1-retried-drop-skipped-after-restore`).

**How it showed.** The bucket stored the snapshot of the servers, but not yet that of the table, and the coordinators lost their state. After the restore, the retry exited with 0, and the table was still served.

**Cause.** An unreleased fix had put the ids of applied requests into the snapshot of the servers. A restore could so keep an id and lose its effect.

**Fix and cost.** That fix was undone, and each id is now [in the same object as its effect](restore-loses-alias-keys-and-request-ids.md).

**Test.** `RestoredFactsScenarioTest.requestWhoseEffectIsLostCanBeAppliedAgain`.

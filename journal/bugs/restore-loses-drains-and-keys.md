# A restore lost drains and idempotency keys

**Found by.** A model testing the operator's tools (operator-k9).

**How it showed.** A drained server served again, and a scheduler's retry of an old run published old data over new.

**Cause.** Neither fact was stored outside the coordinators.

**Fix and cost.** Both are in the [snapshots](restore-deletes-retained-builds.md), and keys are also in the publish records.

**Test.** `RestoreScenarioTest.drainsAndIdempotencyKeysSurvive` and `RestoreCommandTest`.

**The script.** Its second part still reports [one loss for which no fix is possible](rollback-key-lost-in-bucket-outage.md).

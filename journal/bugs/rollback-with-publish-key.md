# `rollback` with the publish's idempotency key did nothing

**Found by** a model checking recorded requests (`history-2`) and a model testing the coordinator (`coordinator-7`).

**How it showed.** The command printed that the bad version was live, and exited with 0.

**Cause.** A key matched any version, whatever its kind or target.

**Fix.** Publishes and rollbacks have separate keys, so a job can use its run id for both. A rollback whose key belongs to another target is refused.

**Tests.** `IdempotencyScenarioTest`, and the invariant `KEY_IDENTITY`.

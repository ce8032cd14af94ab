# A publish of the newest build skipped its checks and forgot its key

**Found by** a model checking recorded requests (`history-3`).

**How it showed.** After a rollback, a retry with the same key published the bad build again. A wrong `--if-version` was accepted.

**Cause.** That path answered before the checks, and stored nothing.

**Fix.** It runs the checks and adds its key to the version, which holds up to eight. Beyond that, or with another data time, the request gets its own version. `--if-version` may name the preceding version, so that a successful command can be run again.

**Cost.** A version record has a new optional field, which a 0.3.0 leader erases. Such a publish is now refused while the table is frozen.

**Tests.** `IdempotencyScenarioTest`, and the invariant `KEY_IDENTITY`.

# A 0.3.0 leader did not match a rollback key that a restore had stored as a digest

**Found by** a model testing the fixes of restore, as a lead.

**How it showed.** A rollback was made in a bucket outage, the coordinators were restored, and one of release 0.3.0 became the leader. The retry of the rollback rolled back further.

**Cause.** The restore [has only the key's digest](rollback-key-lost-in-bucket-outage.md), and release 0.3.0 compares keys literally.

**Fix and cost.** With `--idempotency-key`, `rollback` first asks for a version with the key's digest, and sends the digest as its key if there is one. That costs one request, and one more per table. The command of release 0.3.0 cannot be changed, and the routing cannot carry the key itself, because every client reads it.

**Test.** `EarlierLeaderTest.rollbackUsesTheKeyThatARestoreStored`.

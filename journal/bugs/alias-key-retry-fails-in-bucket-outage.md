# The retry of an unchanged publish failed in a bucket outage

**Found by** a model testing the fixes of restore, as a lead.

**How it showed.** A publish of the newest build had succeeded, and given its idempotency key to that version. In a later bucket outage, its retry exited with 1 if the table had any unrecorded change.

**Cause.** Every reply for such a key waited for a snapshot of the table's current state, although an earlier snapshot had the key.

**Fix and cost.** Once the bucket has the key, the leader adds an entry to the table's applied request ids, and no leader waits for that key again. This costs one commit per such publish. After 256 further commands on the table, a retry waits once more.

**Test.** `RestoreCommandTest`.

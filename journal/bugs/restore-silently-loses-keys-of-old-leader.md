# A restore did not name the idempotency keys that a 0.3.0 leader had accepted

**Found by.** A model testing the restore (restore-4).

**How it showed.** A 0.3.0 leader accepted two publishes after a newer leader had written the table's history. A restore printed no warning, and a retry
of the first job published its old data again.

**Cause.** Release 0.3.0 stores keys only on the coordinators. The restore warned if the history was absent, but not if it was older than such publishes.

**Fix and cost.** The restore names those versions. The keys themselves have no surviving copy, so a retry still publishes again.

**Test.** `MixedReleaseRestoreTest.restoreNamesTheVersionsWhoseKeysAreLost`. `retryReportsTheVersionThatAReleasedLeaderAccepted` is expected to fail.

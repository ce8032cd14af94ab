# A restore did not name the idempotency keys that a 0.3.0 leader had accepted

**Found by.** A model testing the restore (restore-4).

**How it showed.** A 0.3.0 leader accepted two publishes after a newer leader had written the table's history. A restore printed no warning, and a retry
of the first job published its old data again.

**Cause.** Release 0.3.0 stores keys only on the coordinators. The restore warned if the history was absent, but not if it was older than such publishes.

**Fix and cost.** The restore names those versions. A publish record of 0.3.0 has the build id, so `push` now makes half of its random id a salted 32-bit fingerprint of
the key. If no version has a key, the leader looks for its fingerprint among the published builds whose keys are lost. An unrelated key matches such a version with a probability of 2^-32.
An id derived from the key alone was rejected: two attempts would share it, and a failed one could not delete its uploads.

**What cannot be fixed.** If `push` of this release did not choose the id, the key of a publish or rollback that a 0.3.0 leader accepted was only on the lost disks. That leader reports success, and
being released it cannot be changed. The restore names each such version. A retried `publish` names its old build, which is refused without `--force` or a later `--data-time`; a retried `push` of 0.3.0 builds and publishes again.

**Tests.** `MixedReleaseRestoreTest` and `RestoreCommandTest`. `retryReportsTheVersionThatAReleasedLeaderAccepted` has the remaining case, and is expected to fail.

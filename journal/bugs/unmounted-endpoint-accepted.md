# One unmounted endpoint of several made a purge succeed falsely and lost a saved build

**Found by** a model testing disk faults (`disks-4`).

**How it showed.** One of three blob services restarted on an empty mount point. `status` had no warning, `purge --wait` exited with 0, and a push went live. With the disk back, files of the purged build remained, and the pushed version lacked partitions.

**Cause.** `BucketLossDetector` checked the eight newest publish records, whichever endpoints stored them.

**Fix.** It now checks all records back to the newest one of each endpoint. The range has no gaps, so that an accepted loss still covers all older records.

That left an endpoint without any publish record, the report's own case. So each endpoint now has a marker, under a key whose hash selects it, and the leader writes them before its first publish or deletion. Two facts tell a lost marker from one that was never written. A completion record on each endpoint, written after all markers, survives a restore and a 0.3.0 leader. A flag in the coordinators' state covers the loss of all endpoints before the first publish. The start gate and the restore check the markers too, since the empty endpoint may have had the newest snapshot. `accept-bucket-loss` without arguments replaces lost markers.

Checking partition files instead was rejected: one deleted file would block the push that repairs it.

**Cost.** One more `HEAD` request per endpoint in each check; not timed. Changing `blob_store` before the first publish now needs `accept-bucket-loss` too.

**Test.** `EndpointLossTest`.

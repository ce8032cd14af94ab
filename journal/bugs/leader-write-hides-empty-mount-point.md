# A restore accepted an empty mount point once a leader had written to it

**Found by** a model testing the operator's tools (`operator4-1-leader-write-hides-empty-mount-point`).

**How it showed.** The only blob service started without its disk, and a rollback, the cleanup or a set of empty coordinators wrote to it. A restore then exited with 0 and lost a freeze, and `purge --wait` succeeded while the disk kept the build.

**Cause.** The restore requires the markers only if the bucket names no transaction or lacks a served table's records. Publish records and `cluster.json` were written before the check for a loss, which ended both conditions. Empty coordinators wrote the markers themselves.

**Fix and cost.** The leader checks for a loss before those writes too, which adds one round of `HEAD` requests to each publish record. If a served table has no publish record, the markers no longer suffice: the restore needs `endpoints/accepted-loss.json`, which only `accept-bucket-loss` writes.

Empty coordinators with an empty bucket and no reachable server cannot tell themselves from a new cluster, so they still start one. The servers do not join it.

**Tests.** `OlderBucketTest.noPublishRecordIsWrittenToAnEmptyMountPoint`, `cleanupAndPurgeChangeNothingDuringALoss` and `restoreRefusesAMountPointThatANewClusterHasMarked`.

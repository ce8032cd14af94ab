# A restore accepted the only blob service on an empty mount point

**Found by** a model testing the fixes of restore (`restore2-3-restore-accepts-unmounted-only-endpoint`).

**How it showed.** The restore exited with 0. A freeze was lost, and `purge --wait` succeeded while the unmounted disk kept the build.

**Cause.** Without the coordinators' state, only a completion record shows that a marker was lost, and the only one was on that disk.

**Fix and cost.** A restore requires every marker if the bucket names no transaction, or has no publish record of a table that the servers serve. An intact bucket of an earlier release meets neither condition, and a first start is no restore. A restore from a bucket that is really lost now needs `accept-bucket-loss` first, which its error says.

**Test.** `EmptyBucketRestoreTest`.

# A full disk of the blob service blocked retention and purges

**Found by** a model testing the operator's tools (`tools-6`).

**How it showed.** Another file took the last free block. No build was deleted, and `purge` failed with "An internal error occurred".

**Cause.** Every deletion began with a write: the probe of `If-None-Match`, or the marker from which the leader reads the store's clock. S3Proxy hides the cause of a failed write.

**Fix.** Retention skips the probe if the build id is bound. A purge must record its state first, so the blob service keeps a reserve file and shrinks it for objects outside builds. A write error names its cause. On another store at its quota, retention works, but `purge` still needs space for its records.

**Cost.** 4 MiB of disk, and one listing for each expired build.

**Test.** `DiskReserveTest`.
`BucketQuotaTest.purgeDeletesBuildAtQuota` is an expected failure. A purge that deleted before it wrote its records would let a restore bring back
a version without files, and it could not tell a running builder from a dead one without the store's clock.

# While one endpoint was unmounted, the leader deleted a finished build's files on the others

**Found by** a model testing the operator's tools (`operator4-3-cleanup-deletes-build-while-endpoint-unmounted`).

**How it showed.** A build waited for its publish, and the endpoint with its manifest started without its disk. The cleanup or a purge deleted the other files, and the publish was rejected after the disk had returned.

**Cause.** A build without a visible manifest looks unfinished. The cleanup never checked for a loss, and the purge only after its deletions.

**Fix and cost.** Both check before they list the builds, and again between the listing and the first deletion. That is one more round of `HEAD` requests per table and scan, and two per purge step.

**Test.** `OlderBucketTest.cleanupAndPurgeChangeNothingDuringALoss`.

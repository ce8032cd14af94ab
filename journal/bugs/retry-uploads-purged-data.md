# A retried run uploaded purged data again

**Found by.** A model testing leads from a code review (leads-12).

**How it showed.** A scheduler retried an old run of `refresh.sh` after a purge. Its `build` uploaded the erased records under a new id,
which the next `purge --wait` kept as "newer".

**Cause.** `build --idempotency-key` looked only for a finished build in the bucket.

**Fix and cost.** If the key's build is gone and one of the last 250 publish records names it, `build` prints that id and uploads nothing.
The publish with the same key then reports its first outcome, so existing scripts need no change.

**Test.** `PipelineTest.publisherRetriesRefreshWithoutRebuildingOrUnstagingAnotherRunsBuild`.

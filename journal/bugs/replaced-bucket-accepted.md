# An empty or older bucket made purges succeed falsely and lost saved builds

**Found by** a model testing the operator's tools (`tools-4`).

**How it showed.** The blob service restarted while its disk was not mounted, and created an empty bucket. `purge --wait` exited with 0, and a push went live. With the disk back, the purged build was readable, and the pushed build and its publish record were gone. A bucket from an older backup was equally silent.

**Cause.** The leader checked that the bucket is not newer than its state, never that it is not older. The blob service cannot tell a first start from an unmounted disk, since all that it stores is on that disk.

**Fix.** Publish records are never deleted, and the state knows which ones were written. `BucketLossDetector` requires the eight newest. The leader calls it before it acknowledges a publish, a publish record, a snapshot, a deletion or a purge, and from the probe behind `status` and `doctor`. It checks after each write, because a retry can span the store's restart. Such a bucket then counts as unavailable.

A permanent loss must not block the cluster forever. `coordinator accept-bucket-loss` writes an object into the accepted bucket itself. A setting was rejected, because it would stay on and disable the check.

[Markers](unmounted-endpoint-accepted.md) cover an endpoint that holds no record, and the time before the first publish.

**Cost.** Up to eight concurrent `HEAD` requests for each such acknowledgement, and every 3 s; not timed. After a permanent loss, publishes need one more command.

**Test.** `BucketLossTest`.

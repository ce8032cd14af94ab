# Snapshots on an empty mount point displaced the intact ones

**Found by** a model testing the fixes of restore (`restore2-4-unmounted-endpoint-deletes-snapshots`).

**How it showed.** One of two endpoints started without its disk, and a failing `freeze` was repeated. The coordinators then lost their state. With every disk back, the restore lost an acknowledged drain.

**Cause.** The leader wrote a snapshot, deleted all but the newest two, and only then checked for a loss. Both could be on the empty mount point.

**Fix and cost.** The leader also checks before it writes. A loss that begins after that check admits one snapshot, so the newest acknowledged one stays. Each snapshot costs a second check, of about ten `HEAD` requests.

**Test.** `BucketLossTest.noSnapshotIsWrittenDuringTheLoss`.

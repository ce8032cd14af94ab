# One unmounted endpoint of several made a purge succeed falsely and lost a saved build

**Found by** a model testing disk faults (`disks-4`). **Partly fixed.**

**How it showed.** One of three blob services restarted on an empty mount point. `status` had no warning, `purge --wait` exited with 0, and a push went live. With the disk back, files of the purged build remained, and the pushed version lacked partitions.

**Cause.** `BucketLossDetector` checked the eight newest publish records, whichever endpoints stored them.

**Fix.** It now checks all records back to the newest one of each endpoint. The range has no gaps, so that an accepted loss still covers all older records.

**Still open.** An endpoint that stores no publish record of the history is not covered. That is the report's own case, with two versions on three endpoints. It needs a marker on each endpoint, a durable record that the markers were written, and a way to accept a marker's loss. That changes the stored state and `accept-bucket-loss`, and was not attempted for lack of time. Checking partition files instead was rejected: one deleted file would block the push that repairs it.

**Cost.** None with one endpoint. With several, a check can take more than eight `HEAD` requests; not timed.

**Test.** `EndpointLossTest`. Its `detectsLossOfAnEndpointWithoutPublishRecords` is expected to fail.

# A cluster wrote a drop into another cluster's bucket

**Found by.** A model testing the operator's tools (operator-8).

**How it showed.** A staging cluster with production's `blob_store` section acknowledged a `drop`. Production's next restore dropped its
live table.

**Cause.** The writers of drops, settings and publish records did not wait for the leader's check of `cluster.json`.

**Fix and cost.** Every writer waits for that check, as in a bucket outage. The check creates `cluster.json` with `If-None-Match`, so that
of two new clusters only one gets the bucket.

**Test.** `TableRecorderTest.nothingIsWrittenToTheBucketOfAnotherCluster`.

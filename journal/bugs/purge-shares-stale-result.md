# `purge --wait` returned an earlier purge's result

**Found by.** A model testing the operator's tools (tools-1).

**How it showed.** A second purge joined the first one's run, which had listed the builds earlier. It exited with 0, and its build stayed in
a versioned bucket.

**Cause.** Runs were shared by table name.

**Fix and cost.** Each `purge` request starts a new run. For a table that only the bucket knows, the command makes a second pass.

**Test.** `BucketCleanerTest.restartedPurgeDoesNotShareTheResultOfAnEarlierRun`.

# Throttling, expired credentials and broken reads failed builds and publishes

**Found by** a model testing against a mock of S3.

**Symptom.** 0.4 s of 503 failed a publish. A retried upload kept credentials that had expired. One broken read failed a build or cost a patch.
A purge waited for the deletions of every other table.

**Fix.** One retry policy outside the SDK, and batched deletion with a lock for each table; see [bucket-retries.md](../bucket-retries.md).

**Tests.** `S3FaultTest.throttledHeadOutlastsTheAttemptsOfOtherErrors`, `eachAttemptTakesTheCurrentCredentials`, `readBackOfExistingFileResumesAndOutlastsAnOutage`
and `deletesInBatchesAndRetriesOnlyTheFailedKeys`. The tests that count five attempts now inject 500 or 502, because a 503 is retried for longer.

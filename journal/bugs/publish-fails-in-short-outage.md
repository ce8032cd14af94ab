# A publish failed at once if the bucket was unreachable, and cleanup errors were only logged

**How it showed.** A restart of the store between the end of a build and its publish failed the `push`. A cleanup that could not delete, as after a changed permission, left no trace in `status`.

**Cause.** The check's first requests had five attempts, so that a wrong endpoint would be reported at once. But the builder has just used that endpoint.

**Fix.** All requests of the check retry for ten minutes, and `status` names the error. The leader acts on the result only when the caller asks again, so a command that has timed out publishes nothing later.
`status` also gives the error of each table's last deletion and of the last scan. A server's download already reports its error after `progress_timeout`.

**Tests.** `PublishProtocolTest.rollbackNeedsNoBlobStoreAndItsRecordFollows`, `BucketCleanerTest.failedScanIsReportedUntilOneSucceeds`.

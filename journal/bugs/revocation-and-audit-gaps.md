# A revoked token worked for seconds, and a crash lost an audit line

**Found by** a model that compared the manual's promises with its known limits (SEC6, K44).

**How it showed.** By reading: a revoked token could work for 3 s instead of one, and a change could commit without a line in `audit.log`.

**Cause.** The tokens file was read once a second, and a lookup connection cached its decision for 2 s more. A connection that only subscribed was never checked again.
The audit line was written after the commit.

**Fix.** The file is read every 500 ms, and the decision lasts 250 ms and is also renewed before each routing push.
Before a change, the coordinator stores a line in `audit.pending`, and deletes it afterward. The next process appends what is left, with an `error` that says that the outcome is unknown.
A line before each change in the log itself would have changed its format, and a waiting publish repeats its request many times.

**Cost.** Two more disk flushes for each changing request, and up to four hashes of the token per second and connection.

**Tests.** `SubscriptionLimitTest` and `AuditFilesTest`.

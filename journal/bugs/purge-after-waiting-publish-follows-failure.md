# `purge` succeeded after a waiting publish that followed a failed one

**Found by** a model checking a record of requests against the promises.

**How it showed.** The publish of a build was rejected. The publish of a later build, without some record, timed out while it waited, and the leader changed within 15 s. A retry of the earlier build went live, and `purge --wait` succeeded although the record was served.

**Cause.** `Publisher.recordUnfinishedPublish` replaced no rejection and no failed swap. The later request was then only in the leader's memory until it expired.

**Fix.** An unfinished publish replaces the failure of any earlier build. A failure that a restore has set stays.

**Cost.** `status` stops showing the earlier rejection once the later publish waits, instead of when it commits.

**Test.** `PublishOrderScenarioTest.unfinishedPublishReplacesAnEarlierFailureAcrossAnElection`.

# `freeze` during a bucket outage took 30 s and blamed the coordinators

**Found by** a model reading the code.

**How it showed.** The freeze took effect at once, but the command ended 30 s later with "No coordinator leader answered".

**Cause.** A snapshot that was not stored within a second was reported as an unavailable leader, which the command retries.

**Fix and cost.** Once waits have timed out for six seconds and the leader's probe has found the bucket unavailable, the error is final and names the bucket's problem. The same holds for every command that waits for a snapshot. Without those six seconds, a probe from before the bucket's return failed a `drop` in `ServerOutageTest`. A bucket that answers reads but holds back writes counts as slow, so the command still retries for 30 s.

**Tests.** `LateBucketRequestTest.confirmationDuringAKnownOutageIsNotRetried` and `RestoreCommandTest`.

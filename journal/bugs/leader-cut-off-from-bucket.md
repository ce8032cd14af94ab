# A leader that alone could not reach the bucket failed every publish

**Found by** reading the leader's reasons to resign, and reproduced on a cluster with one network namespace per process.

**How it showed.** With the packets between the leader and the blob service dropped, `push` did not finish, although both followers could reach the bucket.

**Cause.** The leader reported the bucket as unavailable, and kept leading.

**Fix.** A leader that cannot read the bucket asks its followers whether they can. After three checks in a row in which all can, and they are a majority, it leaves the ensemble.
It waits up to 10 s for a successor before it rejoins, because it could otherwise win the election again. An outage of the bucket itself causes no election.

**Result.** A `push --wait` that began at the cut finished after 26 s.

**Cost.** The leader reads one more object every 3 s. It does not hand over while a follower runs release 0.3.0 or is cut off too.

**Tests.** `ResignationCheckTest.resignsOnlyIfItAloneKeepsFailingToReadTheBucket`.

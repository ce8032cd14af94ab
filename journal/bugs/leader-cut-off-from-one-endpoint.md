# A leader that could not reach one of several endpoints kept leading

**Found by** a model testing the coordinators' fixes (`servers2-3`).

**How it showed.** With two blob services, and the leader cut off from the one without `cluster.json`, `push --wait` timed out in its checks. Both followers could reach the whole bucket.

**Cause.** The check that decides a [handover](leader-cut-off-from-bucket.md) read only `cluster.json`, which one endpoint stores.

**Fix.** The check also requests each endpoint's marker, on the leader and on the followers. An absent marker counts as an answer.

**Cost.** The leader sends one more `HEAD` request to each endpoint every 3 s.

**An endpoint that is down for all coordinators** prevents the handover, even if the leader alone has lost the other endpoints too. That was left as it is, by reading: a publish, a purge, the cleanup and the records of
tables and servers all check every endpoint, so they would fail under a successor too. The handover follows three checks after the endpoint returns.

**Test.** `BucketProbeTest.bucketIsReadableOnlyIfEveryEndpointAnswers`.

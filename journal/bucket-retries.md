# Requests to a store that throttles

## Problem

At 20 TB, Amazon S3 throttles, credentials expire and connections break in every run. A model testing against a mock of S3 found four faults:

| Fault | Cause |
|---|---|
| 0.4 s of 503 failed a publish, and with 30% throttled every publish of 2,048 partitions failed | Five attempts for each `HEAD`, whose reply has no body and so no `SlowDown` |
| A build failed with `ExpiredToken`, although new credentials were on disk | The SDK resolves credentials once per call, and all 60 attempts were inside one call |
| One broken connection failed the read-back of an upload, or cost a patch | Only the streams of inputs resumed, with a retry loop of their own |
| A purge of one partition waited 57 s for another table | One `DELETE` at a time, under one lock |

## One policy

The SDK makes one attempt, and `S3Requests` calls it again, which takes the current credentials. Each page of a listing is its own request.
`BlobReader` resumes every stream at its offset. Servers keep their own resumption, because they may continue from a peer.

| Option | Verdict |
|---|---|
| Ten minutes for every request | A wrong endpoint would hang a command, and a server would not turn to its peers. Not built |
| More attempts for every request | The same delay for a dead store as for a busy one. Not built |
| The SDK's adaptive rate limit | It is one limit for a client, so one throttled endpoint or prefix would slow all. Not built |
| **Five attempts; a minute while the store throttles; ten minutes where finished work is at stake** | Chosen. A 503 shows that the store is there |

The files of a build, its input and the check of a publish have the long timeout. At first, a publish [failed at once](bugs/publish-fails-in-short-outage.md) if the store was
unreachable when its check began. A server's attempts end after its `progress_timeout`.
A request that has failed for 2 s is logged, and a publish that is being checked names the error in `status`.

With the reproductions, 5 s of 503 at the publish now delay it, credentials that expire in 20 s of 503 are replaced, and the broken reads cost neither
the build nor a patch. `S3FaultTest` and `RetryPolicyTest` cover each case.

## Deletion

`DeleteObjects` takes 1,000 keys. Concurrent single requests would also meet the goal by arithmetic (80,000 at 25 ms, 64 at a time, is 31 s), but would take a quarter
of the coordinator's connections from publishes. Each table has its own lock and thread. Its batches run in turn, since S3 counts their keys against one prefix's rate.
The manifest is still deleted alone and first. The blob service applies a batch through its durable single deletion.
`BucketCleanerTest.purgeDoesNotWaitForTheDeletionOfAnotherTable` holds one table in a deletion while another is purged.

## Measurements

One coordinator, the mock of S3 on loopback, and all commands shared three cores of a busy machine. The files are tiny, so these runs count requests and not bytes.
Nothing has run against Amazon S3. MinIO (2025-01-20) and SeaweedFS 4.18 each deleted 2,298 objects with `&`, `<` and `é` in their keys, beside a missing one, in three batches.
With versioning, MinIO then deleted all 4,597 versions and delete markers.

| Case | Result |
|---|---|
| 20 tables of 2,048 partitions, with 30% of all requests throttled, one run | The builds took 137 s, four at a time, with 18,087 of 60,721 requests throttled. The dataset went live on four servers in 123 s, of which the checks took 47 s, with 36,589 of 121,516 throttled |
| 20 concurrent purges of abandoned builds with 81,920 objects in all, at 25 ms a request, three runs | 10.5, 9.0 and 9.2 s, which includes starting the commands, with 100 `DeleteObjects` requests |
| The purge of one build of 2,048 partitions at 25 ms a request, one run | 2.5 s. The tester's run of release 0.4.0 took 56 s |

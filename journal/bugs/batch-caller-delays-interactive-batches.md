# A batch caller delayed and failed the batches of interactive callers at a shared gateway

**Found by** a model testing token priorities on a local cluster.

**How it showed.** Four connections of a `batch` token sent requests of 3,000 keys. An interactive token's requests of 20 keys then took
about 330 ms each, and 4 of 47 failed with `overloaded`. Its single keys were not affected.

**Cause.** The gateway's throttle and the client's windows separated calls only by size. Every call of over 16 keys therefore waited behind
keys that the servers delay on purpose.

**Fix.** Batch callers have their own throttle in the gateway, and their own window to each server in the client.

**Tests.** `BatchCallerTest`, `EmbeddingTest.delayedLookupsOfABatchCallerBlockNoBatchOfAnotherCaller`.

# A starting gateway never gave up a stalled connection

**Found by** a model that tested clients (`clients-9`).

**How it showed.** A load balancer sent the first connection to a paused server, and the gateway stayed unready.

**Cause.** Only the maintenance task detected stalls, and it first ran after a successful start.

**Fix.** After the bootstrap timeout, a starting client closes each connection that has owed a reply for 20 s. A shorter limit would add handshakes to servers that thousands of clients reach at once.

**Cost.** None measured.

**Tests.** `EmbeddingTest.replacesASilentConnectionWhileItStarts`.

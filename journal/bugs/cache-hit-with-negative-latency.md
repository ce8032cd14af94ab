# A `LookupListener` got a negative latency for some cache hits

**Found by** a model reviewing the tests that turn the client cache off.

**How it showed.** With the cache on, `ClientLatencyTest` counted 102 of 103 calls, because Micrometer's timers ignore a negative duration.

**Cause.** The event loop reads its clock once for all calls in its queue, so a call that it answers from the cache can have begun after that reading.
The histogram and the trace allowed for that, and the listener did not.

**Fix.** The latency is at least 0.

**Test.** `LookupRecorderTest`.

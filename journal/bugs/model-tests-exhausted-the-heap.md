# The model tests exhausted the heap on 32 cores

**Found by** CI.

**How it showed.** `OutOfMemoryError: Java heap space` in the client's tests, but not in every run.

**Cause.** JUnit ran one test per core, in a heap of 2 GB. A model with 1,008 servers or 2,001 clients has 65 to 95 MB of live objects, so it depended on the order of the tests whether 32 of them fitted.
The client does not leak: a model at three times its capacity peaks at 48 MB, and no test's memory accumulates.

**Fix.** `ModelHeapLimiter` admits one model test per 256 MB of heap.

**Test.** The model tests with `-XX:ActiveProcessorCount=32` and a heap of 2 GB. Six samples had 370 to 500 MB of live objects.

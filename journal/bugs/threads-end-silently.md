# A thread that a process needs could end silently

**Found by** a model that read the code for mistakes like the reported ones.

**How it showed.** By reading: an `Error`, such as a failure to create a thread, ended a server's heartbeats or downloads while its health checks passed.

**Cause.** `ExitOnOutOfMemoryError` covers only the heap. Scheduled executors hide a task's failure and cancel its later runs, and ZooKeeper's threads only log theirs.

**Fix.** Every service exits when a thread ends with an `Error`, except a thread that serves one HTTP request. Periodic tasks report failures to the same handler, and continue after an exception.
Three loops that did not catch `RuntimeException` now do. A coordinator exits if its ZooKeeper member's main thread or election listener has ended.

**Cost.** Such a process now depends on its supervisor to restart it.

**Tests.** `ShutdownTest` and `MemberConnectionsTest`.

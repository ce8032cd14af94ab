# One failed allocation broke a read slot until a restart

**Found by** a model testing the servers (`server-11`).

**How it showed.** After large values had exhausted the direct memory, small lookups kept closing their connections with `IndexOutOfBoundsException`.

**Cause.** `writeAnswer` shortened the limit of the slot's buffer, and an `OutOfMemoryError` skipped its reset. The budget for large values ignored the JVM's limit.

**Fix.** The buffer is reset in any case, and the budget is at most half of the direct memory. A failed allocation for a load report or a refusal, and a failure to create a thread,
no longer leak a read slot or end the file reconciler.

**Cost.** With a heap below 512 MiB, fewer large values are read at once.

**Tests.** `ReadPathFaultTest`.

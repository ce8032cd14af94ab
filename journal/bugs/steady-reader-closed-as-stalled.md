# A caller that read steadily at 1 MB/s was closed as stalled

**Found by** a model testing the gateway (`gateway-5`). The memory budget introduced it; 0.3.0 served such callers.

**Symptom.** When another request needed memory, a reader's connection was closed in the middle of its value.

**Cause.** Only a completed write counted as progress. Linux reports a socket as writable once a third of its send buffer is free, which is over 1 MB.

**Fix.** Before the gateway declares an output stall, and every 0.5 s during one, it asks `TCP_INFO` when the kernel last sent data.
`TCP_NOTSENT_LOWAT` was rejected by reasoning: it would keep replies on the heap that the kernel holds today.

**Cost.** A slow reader keeps its part of the budget, so large requests of others wait or get `overloaded`. A caller whose window does not open for 0.5 s still counts as stalled.
Without the epoll transport there is no `TCP_INFO`, and only completed writes count.

**Test.** `SlowReaderTest`.

# The memory budget weakened the rules for callers that stop reading

**Found by** a model that reviewed changed tests, and by the model that then restored them.

**How it showed.** `SlicingWriterTest` had lost its stall case, and `GatewayMemoryTest` accepted a closed connection for callers that do read. Restoring both showed two defects.

| Defect | Cause | Fix |
|---|---|---|
| Stalled callers could keep 3/8 of the heap, where release 0.3.0 promises to close them beyond a quarter | The budget replaced `StalledConnections`, and closes a caller only when a reservation fails | `StalledConnections` is back beside the budget |
| A caller that had read everything could count as stalled, and be closed | An event loop that is delayed for 500 ms after its poll runs its timers before it refills the socket. The kernel has then sent nothing for that long | A stall also needs unacknowledged data or probes of a closed window, from `TCP_INFO` |

The second defect comes from reading and has a unit test; it was not seen on real processes. `GatewayMemoryTest` also ran its 900 callers on virtual threads, which are not preempted, so one reader could starve
another. It now uses platform threads, with the same seed, callers and limits, and accepts no closed reader.

**Cost.** As in 0.3.0, the longest stalled caller is closed beyond a quarter of the heap even if nobody needs its memory.

**Tests.** `StalledReaderTest` (both rules spare a caller that has resumed, and release the closed caller's buffers), `OutputStallTest`, `GatewayMemoryTest`.

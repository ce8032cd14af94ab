# Requests within the limits exhausted the gateway's heap

**Found by** models that tested clients, overload and access (`stress-1`, `-2`, `-5`, `-6`, `clients-2`, `-3`, `-7`, `access-7`).

**How it showed.** With the shipped heap of 512 MB, the gateway exited after one batch of 310 bytes, 500 ordinary batches, 96 readers of 16 MiB values, 160 callers that stopped reading, or 120 unfinished commands.

**Cause.** Each limit was per connection, per table or in keys, and none was a total in bytes. JSON was built in one array, up to six times the size of the values.

**Fix.** One `MemoryBudget` of 3/8 of the heap. A reservation must leave free what its connection then holds, the dynamic threshold of shared-buffer switches. Small requests are never refused.
The client reports each value as it arrives, and drops a large one at its header if there is no room. JSON is measured first and encoded in chunks as the socket drains.
Stalled callers give up their memory only when another caller needs it.

| Option | Verdict, by reasoning |
|---|---|
| Wait for room while holding a part of a request or of its values | Deadlocks. A request is refused; a reply drops its values, and then waits for all of them at once |
| Reserve 16 MiB for each lookup of a large value | A batch of 20 kB values would have only a few in flight |
| Send the length in `LARGE_VALUE` | Changes the protocol, and older servers would not send it |
| Close every stalled connection | A request that is still arriving can be refused with an error, so only unread output needs a close |
| A budget of half the heap | ZGC rounds an array just above 2 MiB up to 4 MiB |

An ended request also kept its keys and values for as long as one of its frames was unanswered, up to two minutes at a paused server. It now drops them.

**Cost.** Beyond about 50 concurrent batches of 10,000 keys on 512 MB, further ones get `overloaded` at once, where up to 200 used to wait. A refused value is transferred again. A large JSON reply is encoded twice, once on the event loop. The size limit now applies to all tables of a request together, and a client name has at most 1 KiB.

**Tests.** `GatewayMemoryTest` (a real gateway, the shipped heap, a seeded mix of these callers), `MemoryBudgetTest`, `BatchDocumentTest`, `EmbeddingTest`. `GatewayFixture` checks after every test that the budget is empty.

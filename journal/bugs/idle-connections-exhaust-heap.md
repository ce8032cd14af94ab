# Idle connections kept memory outside the budget, and exhausted the heap

**Found by** a model testing the gateway (`gateway-2`).

**Symptom.** Each connection that had once read an `MGET` of 10,000 values kept 177 KB. With a heap of 512 MB, the gateway exited with `OutOfMemoryError` at about 2,800 of them.

**Cause.** The array of an `ArrayDeque` never shrinks, and a connection had four: the backlog of `SlicingWriter`, its replies, its waiting reads and its input buffers.

**Fix.** The backlog is replaced once it is empty, and the other three are linked lists. That costs one more small allocation per request and per socket read, which was not timed.

**Test.** `IdleConnectionMemoryTest.retainsNoQueueOfALargeReply`, which measured 90 KB per connection with compressed references before the fix. The three smaller queues have no test of their own.

**Still open.** Netty's HTTP decoder keeps a buffer as large as the longest request line, up to 16 KiB, outside the budget. A replacement of the decoder could lose a partly received request, and was not tried.
`IdleConnectionMemoryTest.retainsNoBufferOfALongHttpHead` measures 20 KB per connection, and aborts while that is so.

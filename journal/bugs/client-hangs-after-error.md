# Futures never completed after an error on the I/O thread

**Found by** a model testing the clients (`clients-4`, `clients-15`).

**How it showed.** Another thread of the application filled the heap for 50 ms. No later lookup of that client ever completed. An `Error` from a lookup listener left its future pending, even after `close()`.

**Cause.** A flag that was cleared without `finally` stopped the draining of submissions, and deadlines started only in that drain. The error could also end Netty's event loop.
Requests left the deadline queue before their listener ran and their future completed.

**Fix.** An `OutOfMemoryError` can interrupt any allocation, so `finally` blocks at the known places would not cover the class, and the dispatcher's state cannot be trusted afterwards.
A worker that catches anything therefore fails its requests, closes its connections and is replaced by a new one, which shares the routing and the version floors.
Each step can be repeated, and a periodic task repeats them while the heap stays full. A request stays in a queue until its future is complete.
The shared event loops restart after an error, and replace their workers too, since a task may be lost. A listener's errors are caught and logged.
The flags of the token reload and of reconnects had the same mistake.

**Cost.** Such an error fails every pending lookup of that worker, and causes new handshakes.

**Tests.** `IoThreadFailureTest` and `RestartingEventLoopTest`.

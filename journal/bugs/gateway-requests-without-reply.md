# Received requests got no reply

**Found by** a model that tested clients (`clients-19`, `clients-20`, `clients-13`).

**How it showed.** A pipeline that was written before any read deadlocked. After a half-close, replies ended at about 4 MB. At SIGTERM, requests in the socket and slow lookups got a reset.

**Cause.** The gateway stopped reading while its output was blocked. Netty 4.2.20 removes a descriptor from epoll when no event is of interest, and later modifies it instead of adding it. Shutdown ignored unread input, and a close with unread input resets the connection.

**Fix.** While the output is stalled, `InputGate` buffers raw input within the memory budget; without room it closes after 10 s. `HalfCloseIoHandler` replaces the empty event mask with `EPOLLET`.
At shutdown a connection is read until its socket is empty, lookups that outlast 5 s get an error, and every orderly close ends the output first and waits until the input is quiet.

**Cost.** A pipeline beyond the socket buffers pauses once for 0.5 to 1 s. Shutdown may take 7 s instead of 5 s.

**Tests.** `DeliveryTest`, and `MemoryBudgetTest.closesAConnectionWhoseInputAndOutputAreBothBlocked`.

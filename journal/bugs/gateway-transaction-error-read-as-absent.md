# Lettuce read a failed lookup in `MULTI` as an absent key

**Found by** a model that tested clients (`clients-6`).

**How it showed.** With no replica left, the future of a `GET` in a transaction completed with null. Only the future of `EXEC` failed.

**Cause.** `EXEC` had one top-level error, on which Lettuce completes the queued commands with empty output.

**Fix.** `EXEC` returns an array with the error once for each command. Every command in a transaction gets `QUEUED` and is counted, even if it is refused for its size, its token or lack of memory, so that the array matches what the client sent.

Lettuce's source showed a second case. After a reconnect it sends the rest of an open transaction without `MULTI`, and the error `EXEC without MULTI` completes the earlier
commands with null. The gateway cannot know their number, so the reply has that error 10,000 times, the limit on keys.

At first only a caller that named itself Lettuce got that array, which left out releases before 6.3 and a custom library name. The rule now needs no name: it applies to an `EXEC` that precedes
every other `MULTI` and `EXEC` of its connection, the only one that can end an earlier connection's transaction. Closing the connection instead would make Lettuce resend `EXEC` without end (by reading).
Through a proxy that cut the connection inside a transaction, Lettuce 5.3.7 and 6.2.7 returned null for a stored key before this change, and an error after it.

**Cost.** Clients that raised the error of `EXEC` itself, such as Jedis and ioredis, now report it for each command, as they do with Redis. A stray `EXEC` on a new connection, such as from `redis-cli`, prints 10,000 errors.

**Tests.** `RespTransactionTest`.

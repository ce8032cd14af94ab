# After a client's flows were dropped, large values failed twice as long as small ones

**Found by** a model testing the client, as a lead (`client4`).

**How it showed.** All established flows of a client were dropped, as by a firewall that loses its state. Small lookups recovered after 5.5 s, and large values after 10 to 12 s.
It needs a connection for large values to every replica. With only one, a hedge opens a new connection and succeeds.

**Cause.** The connection for large values gets a request only after a reply on the main connection. Its reply timeout of five seconds therefore started after that of the main connection had ended.

**Fix and cost.** When the client closes a stalled main connection, it also closes that server's connection for large values, unless that has received input in the last half of the reply timeout.
If only the main flow was dropped, the next large value needs one more handshake.
With three servers and ten lookups of 200 KB a second, the last failed lookup started 9.8 and 9.9 s after the drop without the fix, and 5.2 to 5.6 s after it in three runs with the fix.

**Test.** `DroppedFlowTest`.

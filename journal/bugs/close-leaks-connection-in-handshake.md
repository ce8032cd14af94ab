# Closing a JVM's last client leaked a socket

**Found by** a model testing the client for leaks.

**How it showed.** With TLS and six servers, 60 cycles of `build()`, one lookup and `close()` left nine established connections. Release 0.4.0 left none.

**Cause.** Netty closes a TLS channel that is still in its handshake only after a delay. The last `close()` shuts the event loops down from one of their tasks,
and Netty's loop then ends without the step that closes its remaining channels.

**Fix.** `RestartingEventLoop` runs that step when the loop has ended.

**Test.** `RestartingEventLoopTest.closesItsChannelsAfterAShutdownThatBeganInATask`.

# `close()` blocked while a paused server got a large-value connection

**Found by** a model testing the connectors, from a lead in the list of known bugs.

**How it showed.** With the servers paused just after a lookup of a large value, 14 of 364 calls of `close()` took over 2.5 s.

**Cause.** Such a channel is registered on another event loop, and closing skipped a channel that was not registered yet. It then stayed open until the server
returned the preface, and the client waited for its end.

**Fix.** The channel checks at its registration whether its connection has been closed. It costs nothing.

**Test.** `LargeValueCloseTest`.

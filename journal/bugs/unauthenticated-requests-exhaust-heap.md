# A caller without a token stopped any server or coordinator

**Found by** a model testing access control (`access-1`).

**How it showed.** About 500 TLS connections, each with an unfinished 370 KB header, ended a process with a 1 GB heap.

**Cause.** The JDK's HTTP server buffers headers before any handler runs. It allowed 30,000 connections with 380 KiB of headers each,
and each TLS connection also holds about 100 KB of buffers.

**Fix.** Headers are limited to 16 KiB. A request counts as unauthenticated from its first byte until its token is accepted. Beyond a count that follows from the heap,
the oldest such request's virtual thread is interrupted, which closes its socket. With TLS, only a request with a token keeps its connection alive.

| Option | Verdict, by reasoning |
|---|---|
| A lower connection limit | Stalled callers would fill it and lock out heartbeats |
| Replace the JDK server with Netty | It could also close silent connections, but every blocking handler would change |
| Interrupt the oldest unauthenticated request | Chosen. The lookup port has the same rule |

**Cost.** A health probe over TLS makes a new connection each time. The JDK server cannot close a connection that has sent nothing before its timeout,
so 30,000 of those still keep new connections out for about a minute. They hold no buffers, and open connections go on.

**Tests.** `RequestLimitsTest`. `SilentConnectionsTest` is expected to fail.

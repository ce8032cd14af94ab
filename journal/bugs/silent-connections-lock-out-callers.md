# Connections that sent nothing locked callers out of an HTTP port

**Found by** reading the JDK's server during the fix of unfinished requests.

**How it showed.** After 30,000 connections that sent nothing, a coordinator or server closed every new connection for about a minute.

**Cause.** The JDK's server counts such a connection toward its limit, but hands it to no executor or filter before its first byte.

**Fix.** `SilentConnections` replaces the server's private set of newly accepted connections with one that closes its oldest entry beyond 5,000.

| Other option | Verdict, by reading |
|---|---|
| A shorter timeout | It is the lesser of the timeouts for idle connections and for whole requests, which must stay long. A caller can also reconnect. |
| `TCP_DEFER_ACCEPT` | The JDK does not expose the socket or the option. |
| Another HTTP server | It would replace every limit of these ports. |

**Cost.** The launcher opens `sun.net.httpserver`. On a JDK without those fields, the process logs a warning and behaves as before.

**Tests.** `SilentConnectionsTest`.

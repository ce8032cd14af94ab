# A client exceeded its connection bound while its fallback groups were down

**Found by** the known issues of release 0.3.0 (K58).

**How it showed.** In the model, with five of six groups cut off, a client had up to 300 connections, where the bound is 232.

**Cause.** A lookup whose other replicas are all down may open any connection. Meanwhile up to 200 reconnects each waited five seconds for a host that did not answer.

**Fix.** At the bound, a new connection replaces the oldest reconnect whose host has not answered. No lookup and no reconnect waits for room, so neither can starve.

**Cost.** One pass over the endpoints for each connection that a lookup or a reconnect opens; not measured.

**Still open.** Connections to paused servers are not replaced, so the bound is exceeded for up to two minutes. That was rejected by reasoning: reconnects would fill the paused servers' accept queues,
and without reconnects the client would not learn that they have resumed.

**Tests.** `ManyClientsLimitsTest.keepsItsConnectionBoundWhileItsFallbackGroupsAreDown`. The paused form is an expected failure.

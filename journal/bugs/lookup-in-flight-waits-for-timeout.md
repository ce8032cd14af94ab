# A lookup in flight waited for its whole timeout when no replica was left

**Found by** a model testing under stress (`stress-10`).

**How it showed.** With every server paused, the lookups of the first few hundred milliseconds took their whole timeout to fail, 20 s in one case. Later ones failed within 13 ms.

**Cause.** Only the routing of a lookup without an attempt in flight checked for responsive replicas. A paused server's kernel keeps the connection open.

**Fix.** `SilenceRule` checks lookups in flight. After 560 ms without an answer it pings the silent replicas, because the lookup may have no token for a hedge,
and because a server with a slow disk still answers pings. After 790 ms it fails the lookup if none has replied. Both times scale with a longer `client.timeout`.

The limit is not the 450 ms of new lookups. A sent lookup is answered as soon as a pause ends, so that would fail lookups in every shared pause of 450 to 790 ms.

**Cost.** A lookup with a long timeout of its own no longer outlasts a pause of all its replicas. Each such pause also costs up to one ping per replica.

**Test.** `SilentServerTest`.

# A lookup in flight waited for its whole timeout when no replica was left

**Found by** a model testing under stress (`stress-10`).

**How it showed.** With every server paused, the lookups of the first few hundred milliseconds took their whole timeout to fail, 20 s in one case. Later ones failed within 13 ms.

**Cause.** Only the routing of a lookup without an attempt in flight checked for responsive replicas. A paused server's kernel keeps the connection open.

**Fix.** `SilenceRule` checks lookups in flight. It fails one after 790 ms if every replica owes a reply and is silent. A lookup with a long timeout of its own pings them after 560 ms,
because its hedges may be far off, and because a server with a slow disk still answers pings. Both times scale with a longer `client.timeout`.

My first version pinged for every lookup, and passed every model test. On real processes, a shared pause of 400 ms then failed 7,223 lookups, against 304 without the rule
(one run each; see shared-pause-fails-later-lookups.md). The model has no TCP retransmissions, which multiply each packet on an idle connection.

The limit is not the 450 ms of new lookups. A sent lookup is answered as soon as a pause ends, so that would fail lookups in every shared pause of 450 to 790 ms.

**Cost.** A lookup with a long timeout of its own no longer outlasts a pause of all its replicas. With the default timeout, an answer is lost if it would have come after 790 ms of silence of all replicas.

The rule at first also failed lookups behind slow disks; see slow-disks-fail-lookups-early.md.

**Test.** `SilentServerTest`.

# A read token stopped a coordinator or a server

**Found by** a model testing access control (`access-2`, `access-6`).

**How it showed.** Sixteen 16 MB policy requests ended a coordinator with a 2 GB heap. Four connections that repeated `SUBSCRIBE` ended a server within 40 s.

**Cause.** Every route parsed up to 16 MiB before it checked the right, and nothing limited concurrent requests. Each `SUBSCRIBE` queued a timer and a task that nothing cancelled.

**Fix.** Bodies are limited to 64 KiB, except on routes that first require the node right or the cluster's admin right. A route with the table in its path checks the right first.
Each running request reserves its connection, body and response in a budget per token and in total; the node right has its own. A token's only request is always admitted.
A connection has one subscriber, which `SUBSCRIBE` updates in place.

The lookup port had the same mistake twice more: neither its authenticated connections nor the total of their unread replies had a limit. Both now do.
`PING`, `HELLO` and `REPORT` were already bounded by back pressure or by fixed slots.
Refused changes could also fill a coordinator's disk with audit lines, so a token is [limited](audit-throttle-delays-applied-change.md) to 4 KiB of lines per second.

**Cost.** A token with more than about 170 concurrent API requests gets status 503, which commands retry. A publish request names its table in the body, so up to 64 KiB is still read before its right is checked.

**Tests.** `RequestLimitsTest`, `CallerRightsTest`, `AuditThrottleTest`, `SubscriptionLimitTest` and `AuthenticatedChannelsTest`.

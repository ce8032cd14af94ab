# A routing subscription names the tables that its token cannot read

**Found by** reading the lookup port.

**How it showed.** A token that is limited to one table received the names, versions and placements of all tables. It got no key or value of them. `/metrics` showed it the names too.

**Cause.** All subscribers share one sequence of revisions, so that a client can follow one server's deltas with another's.

**Attempt.** The server kept one `RoutingLog` per set of readable tables, and sent a snapshot when a connection's set changed. It ran with TLS on three servers, and with the clients of 0.2.0 and 0.3.0, which behaved alike.
Their token read table `one`, and was then replaced in `token_file` by one that also reads `two`.

| Lookup in `two` | Without the filter | With the filter |
|---|---|---|
| With the first token | `AccessDeniedException` | `UnknownTableException` |
| 2 s and 15 s after the replacement | The value | `UnknownTableException` |
| After the next swap of `one` | The value | The value |

An idle cluster issues no revision, so these lookups can fail for hours. The filter was not kept.

**Why no filter keeps the released clients working.**

- They send a lookup only for a table of their routing, and only a server's reply to it causes `AccessDeniedException`. The documented exception therefore needs the name that a filter must hide.
- They ignore an update that is not above their revision. Only the leader can issue a revision: one that a server invented would make the client ignore the real one, which may be a flip.
  A request to the leader would shorten the failures, but not during a coordinator outage, in which a new token works today.
- `SUBSCRIBE` names only a revision, so a server cannot tell which tables the client holds. A delta of a table that it lacks is refused, which closes the connection, or leaves it with part of the placement.
  That can follow a change of the token, or a move to a server of 0.3.0. Only a snapshot at every revision is safe, and it is what deltas exist to avoid (see [the sizes](../metadata-scale.md)). This point is from reading.

A filter that only new clients request would hide nothing, because the token's holder can run an old one.

**Fix.** Clients now get [a view](../routing-view.md) with only their token's tables. `hide_unreadable_tables` refuses the full routing and `/metrics` to limited tokens.
Without that setting, a token's holder can still see the names through either.

**Tests.** `RoutingVisibilityTest`, `RoutingViewTest` and `TokenStoreTest`.

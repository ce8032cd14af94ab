# A routing subscription names the tables that its token cannot read

**Found by** reading the lookup port.

**How it shows.** A token that is limited to one table receives the names, versions and placements of all tables. It gets no key or value of them.

**Cause.** All subscribers share one sequence of revisions, so that a client can follow one server's deltas with another's.

**Open.** A filter on the server would break clients of release 0.3.0, by reading of `RoutingLog` and `RoutingCodec`:

- A client ignores an update that is not above its revision. A table that is added to its token would stay unknown until that table changes.
- A delta is relative to the table's previous entry. A client with a filtered routing cannot apply the deltas of a server that does not filter, nor those that follow a change of its token.

A fix needs a subscription mode that clients request, and that servers can require only once no such client is left.

**Tests.** `RoutingVisibilityTest`, which is expected to fail.

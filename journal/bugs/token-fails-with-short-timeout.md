# A valid version token failed with a short timeout

**Found by** a model testing the clients (`clients-11`).

**How it showed.** With its two routing sources paused, a gateway refused a valid token up to four times in a row at a timeout of 100 ms, although its other servers knew of the flip.

**Cause.** The client asked further servers only in its maintenance, every 500 ms, and only if a lookup was waiting at that instant.

**Fix.** It asks as soon as a lookup waits, at most once between two runs of the maintenance.

**Cost.** A token that is briefly ahead of the routing now causes up to four subscriptions, of which two may need a new connection.

**Test.** `ShortTimeoutTokenTest`.

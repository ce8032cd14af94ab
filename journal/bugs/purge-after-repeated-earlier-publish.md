# `purge` succeeded after an earlier publish had cleared a later failure

**Found by** a model testing restores and purges.

**How it showed.** A publish waited or failed, and the publish of a later build without some record was rejected. The first request was repeated and went live. `purge` then succeeded, although the live build had the record.

**Cause.** Every commit of a publish cleared the table's failed publish, and every rejection replaced it, in the order of their decisions.

**Fix.** Each table stores the last 64 requested build ids in the order of their first request, also in its snapshot. No outcome of an earlier build, or of the served one, replaces the failure of a later build.
An order of idempotency keys was ruled out: a command that is run again has a new default key, and a job that rebuilds its table keeps its key.

**Cost.** An operator who deliberately publishes an earlier build after a failure needs `purge --force`. A leader of release 0.3.0 erases the order.

A model testing this fix found that a rejection of the earlier build during the later swap hid that swap's failure. The later of the two now counts.

**Test.** `PublishOrderScenarioTest`.

# A rollback that missed its deadline sent the bad build to every zone

**Found by** a model following up leads (`leads-5`).

**How it showed.** A bad version was in its canary phase in one zone. `rollback --to` needed a download, and the bucket stopped. At the deadline the bad build was published again, for all zones.

**Cause.** The automatic rollback took the newest active version, even one that was cancelled. Lagging zones were also flipped to that version when their leases ended, and servers named it as the successor.

**Fix.** A cancelled version keeps its predecessor active, and is skipped by the automatic rollback, by forced flips and by the successor in an expiry error.
While a zone is on the predecessor, its expiry is the rollback's deadline. A first draft then forced a zone off the cancelled version that could have waited, which seed 3,016,434 showed; only a zone whose own leases end is forced.
If the bad version had been fully live, it is still what a failed rollback returns to: the servers hold nothing else.

**Cost.** Such a rollback has less time to download. If the coordinators are down at the deadline, zones on the predecessor get errors instead of the cancelled build.

**Tests.** `CanaryScenarioTest.rollbackThatMissesItsDeadlineRestoresTheLastFullyLiveBuild`, and the invariant `ROLLBACK_TARGET`.

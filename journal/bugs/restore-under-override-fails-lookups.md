# A restore under `override-leases` failed every lookup briefly

**Found by.** A model testing the operator's tools (operator-7).

**How it showed.** For up to a second after the restored leader first answered, every lookup failed with `LEASE_EXPIRED`.

**Cause.** The new leader could not prove the live version's expiry, so it granted no lease on it. Its response still ended the override.

**Fix and cost.** A server keeps its override while the response omits an active version. The leader does so only until that version retires
or its estimated deadline passes. A fresh deadline for the live version was rejected, because a rollback that no witness saw may have
started one.

**Test.** `LeaseTableTest.overrideLastsUntilTheLeaderDecidesTheLeaseOfEveryActiveVersion`.

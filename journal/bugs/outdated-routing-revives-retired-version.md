# A forced restore served a rolled-back build from an outdated routing

**Found by.** A model testing the restore (restore-1).

**How it showed.** The only server that answered a forced restore had been down during a rollback and a later push. The new leader rolled back
automatically to the build that the operator had rolled back, and a later `rollback` selected it again.

**Cause.** `WitnessedVersion` took a version's state from the routing alone, although the bucket's history was newer and had it retired.

**Fix and cost.** A version that the routing has activated is restored as retained or removed if a newer history says so, and as removed if a newer
history omits it. Until the newest build has downloaded, the table then has no version to fall back to, and lookups fail.

**Test.** `ForcedRestoreScenarioTest.outdatedRoutingDoesNotActivateAReplacedBuild`.

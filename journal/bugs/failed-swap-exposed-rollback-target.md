# A failed swap made retention delete the default rollback target

**Found by** a model testing the operator's tools (`operator-10`).

**How it showed.** With `--retained-build-count 1`, a push that its canary check rolled back left no build to roll back to.

**Cause.** Retention protected only the present target, which during a swap is the live build.

**Fix.** It also protects the target that each served version would have if it were the newest.

**Tests.** `CanaryScenarioTest.failedSwapDoesNotExposeTheRollbackTargetToRetention`.

# After a full restart between two flips, the other zones stayed unready

**Found by** a model testing the coordinator (`coordinator-9`).

**How it showed.** Their servers answered 503 on `/health/ready` for the whole soak time.

**Cause.** No lease on the old version could be granted, but the rollout waited for its latest possible expiry.

**Fix.** A zone that has no such lease and can get none flips at once. Probes need no lease, so the canary check goes on. A test showed that it then passed a bad build, because no traffic had returned yet. It now waits five seconds after a restart.

**Tests.** `CanaryScenarioTest.fullRestartDuringTheSoakFlipsEveryZoneAndKeepsTheCheck`.

# A rollback beside a waiting retry went two builds back

**Found by** a model reading the rollback code, and reproduced in the simulation.

**How it showed.** A canary failure cancelled a downloading version, whose retry waited for the automatic rollback. `rollback` then chose the build before the live one.

**Cause.** The default target differs from the last publish, and a reserved retry did not count as one, although its version was saved.

**Fix.** It counts. The rollback cancels the retry and keeps the live build, as it does a few seconds later.

**Tests.** `CanaryScenarioTest.defaultRollbackCancelsAWaitingRetryAndKeepsTheLiveBuild`.

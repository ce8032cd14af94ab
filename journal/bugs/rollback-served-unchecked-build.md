# A plain rollback served a build that was never live or checked

**Found by** a model testing the canary check (`canary-1`).

**How it showed.** With a zone down, clients without a zone stayed on version 1, so bad version 2 got no verdict. After a forced publish, `rollback` served version 2's build, and a rollback has no check.

**Cause.** The default target was the newest version that some zone had flipped to.

**Fix.** The target's outcome must be `live`, or its record must say that it passed its canary check (`hasPassedCanary`), or an operator's rollback or a join must have made it.
Requiring `live` alone would skip a good version that a publish superseded during a zone outage, and bring its deleted keys back. Such a version of an idle table, or of a leader of release 0.4.0, has no verdict, and needs `--to`.

**Tests.** `CanaryScenarioTest.defaultRollback*`, and the invariant `DEFAULT_TARGET_WAS_LIVE`.

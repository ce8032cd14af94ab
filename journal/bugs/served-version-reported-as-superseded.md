# A job failed with `superseded` although its build stayed in service

**Found by** a model testing the core (`core-6`).

**How it showed.** With a zone down, version 2 was served and still pending. Version 3 failed its canary check, and version 4 restored the build of 2, whose `--wait` exited with 1.

**Cause.** A pending version that retires is `superseded`, whatever its successor's builds. The manual also said that such a version had never flipped.

**Fix.** Its `retry_version` names the automatic rollback, so `--wait` reports that outcome. The manual describes `superseded` as it is.

**Tests.** `CanaryScenarioTest.servedVersionNamesTheAutomaticRollbackThatKeepsItsBuild`.

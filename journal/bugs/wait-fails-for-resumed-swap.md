# `publish --wait` failed for a swap that a restore resumed

**Found by** a model testing the operator's tools.

**How it showed.** The command reported `superseded` and exited with 1, while the same build went live under the restored number.

**Cause.** Nothing linked the interrupted version to the resumed one.

**Fix and cost.** Its status names that version in `retry_version`, which waiting commands follow. The link is derived, so nothing new is stored.

**Test.** `RestoreScenarioTest.interruptedVersionNamesTheVersionThatResumesIt`.

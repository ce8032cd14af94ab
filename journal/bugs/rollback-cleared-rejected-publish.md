# A rollback let `purge` succeed after a rejected publish

**Found by** a model testing the operator's tools (`operator-8`).

**How it showed.** A push that omitted a key was rejected, and the table was rolled back. `purge --wait` then exited with 0 while that key was served.

**Cause.** Every rollback cleared the record of the failed publish, although it serves even older data.

**Fix.** A rollback clears only the failure that a restore records for a missing manifest. An automatic retry clears none. `status` shows a rejection until the next publish.

**Tests.** `SavedVersionScenarioTest.rollbackDoesNotAllowThePurgeAfterARejectedPublish` and `CanaryScenarioTest.retryDoesNotClearTheRejectionOfALaterPublish`.

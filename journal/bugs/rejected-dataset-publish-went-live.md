# A dataset publish was reported as rejected, and went live

**Found by** a model testing the coordinator (`coordinator-8`).

**How it showed.** The publish's first table was dropped while its record was being written. The command printed `rejected`, and the other table then served the new build.

**Cause.** The answer described the first table only.

**Fix.** It follows the shared version's state, and names a table that remains.

**Tests.** `SavedVersionScenarioTest.publishIsNotReportedAsRejectedAfterADropOfItsFirstTable`.

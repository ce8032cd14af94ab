# A refused publish of the served build let `purge` ignore a failed publish

**Found by** a model reading the code.

**How it showed.** In the simulation, the publish that was to erase records failed, and a publish of the live build was then refused too. `purge` succeeded while those records were served.

**Cause.** The second rejection replaced the first, and a rejection of the served build does not count as a failure.

**Fix and cost.** Such a rejection no longer replaces a failure, so `status` keeps showing the earlier one. A successful unchanged publish never cleared it.

**Test.** `RestoredFactsScenarioTest.publishOfTheServedBuildDoesNotHideAFailedPublish`.

# During a zone outage, a publish that fits later was rejected

**Found by** a model testing the coordinator (`coordinator-6`).

**How it showed.** With disks for two builds and one zone down, a third build was refused for lack of space.

**Cause.** Admission ignored the space that the dataset's own pending swap would free.

**Fix.** Any pending swap makes the publish wait.

**Tests.** `SavedVersionScenarioTest.publishWaitsForTheSpaceOfAVersionThatADeadZoneKeeps`.

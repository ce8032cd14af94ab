# One server with a new zone and a small disk made every publish fail

**Cause.** Admission needed a copy in every zone that had a server.

**Fix.** A new zone is `filling`, and `zone remove` removes it ([zones.md](../zones.md)).

**Test.** `ZoneScenarioTest.mistypedZoneDelaysNoPublishAndCanBeRemoved`.

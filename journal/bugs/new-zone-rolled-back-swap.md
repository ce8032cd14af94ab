# Adding a zone during a download rolled the saved version back

**Found by** a model checking recorded requests (`record-6`).

**How it showed.** Three zones had the whole version. A fourth had just joined, and no zone flipped before the deadline.

**Cause.** A zone blocked the first flip as soon as the live build was placed there, although it did not hold that build yet.

**Fix.** A zone that never flipped to its version and does not cover it holds back no other zone. It flips when it has the new version, or at the deadline.
A model testing this fix showed that a new zone still failed a table's first version, or one whose small predecessor it held (`recheck-2`). At the deadline, a zone that joined after the publish
no longer counts either. A downloading version stores the zones of its commit in an optional field, so a new leader knows them too.

**Tests.** `SavedVersionScenarioTest.zoneThatJoinsDuringADownloadDoesNotHoldBackTheOthers`, `zoneThatJoinsAfterThePublishDoesNotFailIt` and `newLeaderKnowsThatAZoneJoinedAfterThePublish`.

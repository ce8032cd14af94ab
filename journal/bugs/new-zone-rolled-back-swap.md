# Adding a zone during a download rolled the saved version back

**Found by** a model checking recorded requests (`record-6`).

**How it showed.** Three zones had the whole version. A fourth had just joined, and no zone flipped before the deadline.

**Cause.** A zone blocked the first flip as soon as the live build was placed there, although it did not hold that build yet.

**Fix.** A zone that never flipped to its version and does not cover it holds back no other zone. It flips when it has the new version, or at the deadline.
A table's first version still waits for every reachable zone, because the state does not say which zones existed at its publish.

**Tests.** `SavedVersionScenarioTest.zoneThatJoinsDuringADownloadDoesNotHoldBackTheOthers`.

# A server with an expired certificate was never replaced

**Found by** a model checking recorded requests (`record-4`).

**How it showed.** Its partitions were not reassigned, so no zone flipped and a fully downloaded version was rolled back.

**Cause.** It kept sending heartbeats, so it was neither serving nor failed.

**Fix.** Such a heartbeat no longer counts as a sign of life, and the server times out like a stopped one.

**Tests.** `SavedVersionScenarioTest.serverWithAnExpiredCertificateIsReplaced`.

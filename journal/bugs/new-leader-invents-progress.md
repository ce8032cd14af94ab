# A new leader showed figures that it did not have

**Found by** a model using the console.

**How it showed.** After a leader change, a staged build had bytes left to download, a silent server had "0 B" pending, and its time without a heartbeat began again at 0.

**Cause.** Progress and heartbeat times are soft state. The status had no way to say that they are unknown.

**Fix.** Blockers and zones have the optional field `is_progress_unknown`. `status` and the console print "unknown" for them, and for the pending bytes of a server that has not reported. Its silence is given as "at least" the leader's own count. No cost.

**Tests.** `VersionLabelScenarioTest.newLeaderDoesNotInventProgressOrHeartbeatAges` and `ConsoleTest.newLeaderShowsNoBytesToDownload`.

# A restore trusted snapshots that predated a leader of release 0.3.0

**Found by** a model testing the operator's tools.

**How it showed.** A build that this leader had rolled back became a default rollback target again, and its drain was lost without a warning.

**Cause.** Its publish records have no kind, and it writes no list of servers.

**Fix and cost.** A record without a kind that repeats the builds of a version in the snapshot counts as a rollback. A forced publish of an earlier build looks the same, so the versions between then need `--to`.

**Still open.** The drain is only named in a warning. Taking it from the routing was ruled out, since a stopping server has the same state there. `MixedReleaseRestoreTest.drainUnderAReleasedLeaderSurvives` is expected to fail.

**Test.** `MixedReleaseRestoreTest.buildThatAReleasedLeaderRolledBackIsNoDefaultTarget` and `restoreNamesAnOutdatedListOfServers`.

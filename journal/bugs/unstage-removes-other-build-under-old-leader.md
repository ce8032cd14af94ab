# Under a 0.2.0 leader, `unstage TABLE BUILD_ID` removed another build

**Found by** a model testing the fixes of restore (`restore2-2-unstage-removes-other-build-under-0.2.0`).

**How it showed.** The command reported that the named build was not staged, and the staged one was gone.

**Cause.** An unreleased fix made the command send a request with an unused id, to wait for the snapshot. A leader of release 0.2.0 ignores the id.

**Fix and cost.** The command sends nothing while another build is staged. That build's `stage` has waited for a snapshot, which includes every earlier removal.
A 0.2.0 leader would still remove a build that is staged between the command's read of the status and its request. So the request goes to `/unstage/conditional`, which that release lacks. Release 0.3.0 lacks it too but checks the id, so the command then tells the two apart by the route of datasets, at the cost of up to four more requests. Under a 0.2.0 leader, `unstage TABLE BUILD_ID` of the staged build now fails and asks for the upgrade, as `stage --no-replace` does. `unstage TABLE` works.
The check of the release and the request are two calls, so only a change from a 0.3.0 to a 0.2.0 leader between them, in a cluster of three releases, escapes it.

**Test.** `RestoreCommandTest` and `EarlierLeaderTest`.

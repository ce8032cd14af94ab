# Under a 0.2.0 leader, `unstage TABLE BUILD_ID` removed another build

**Found by** a model testing the fixes of restore (`restore2-2-unstage-removes-other-build-under-0.2.0`).

**How it showed.** The command reported that the named build was not staged, and the staged one was gone.

**Cause.** An unreleased fix made the command send a request with an unused id, to wait for the snapshot. A leader of release 0.2.0 ignores the id.

**Fix and cost.** The command sends nothing while another build is staged. That build's `stage` has waited for a snapshot, which includes every earlier removal. A 0.2.0 leader still removes a build that is staged between the command's read of the status and its request.

**Test.** `RestoreCommandTest`.

# A repeated purge kept a purged build that a backup had returned

**Found by** a model testing restores and purges (`restore5-3-purge-keeps-purged-build-from-backup`).

**How it showed.** A build was rolled back and purged, and returned with a backup of the bucket. `purge --wait` exited with 0 and kept it until the next cleanup.

**Cause.** The history had the build as deleted, so the purge treated it as unpublished, and kept it for being newer than the served one.

**Fix and cost.** The purge uses the cleanup's check for purged builds, which sends no request.

**Test.** `PurgeCutoffTest.deletesNewerPurgedBuildThatABackupHasReturned`.

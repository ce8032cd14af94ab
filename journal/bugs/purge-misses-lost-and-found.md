# A purge succeeds while `fsck` has left the build's files in `lost+found`

**Found by** a model testing the servers' fixes (`servers2-2`).

**How it shows.** A purge waits for a corrupt build directory. After `fsck` it exits with 0, although the partition files are intact in `lost+found`.

**Cause.** A missing directory counts as deleted, and nothing records that it was corrupt.

**Open.** No fix has been tried. The server cannot read `lost+found` unless it is root, so a fix needs a durable marker that the operator clears.

**Tests.** `DataDirectoryTest.buildStaysListedAfterFsckHasMovedItsFiles`, which is expected to fail.

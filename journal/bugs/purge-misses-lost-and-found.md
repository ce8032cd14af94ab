# A purge succeeded while `fsck` had left the build's files in `lost+found`

**Found by** a model testing the servers' fixes (`servers2-2`).

**How it showed.** A purge waited for a corrupt build directory. After `fsck` it exited with 0, although the partition files were intact in `lost+found`. While it waited, only the server's log named `fsck`.

**Cause.** A missing directory counted as deleted, and nothing recorded that it had been corrupt.

**Fix.** A server that finds a corrupt directory, at a scan, a download or a deletion, writes a marker into `unerased/` in its data directory. The marker of a build keeps that build in the heartbeat. The marker of a table's directory or of `tables` sets `hasUnscannedDisk`. Leaders of 0.3.0 wait for both too. `status` shows the instruction, and the operator deletes the marker. The markers of all disks are in the data directory, because a corrupt file system is often remounted read-only. A failed write is retried every second.

**Cost.** One more step after `fsck`. A server of 0.3.0 ignores markers.

[A later fix](fsck-at-boot-hides-files-from-purge.md) covers `fsck` that runs before the server has stored a marker.

**Tests.** `UnerasedFilesTest.purgeWaitsAfterFsckUntilMarkerIsDeleted`, `DataDirectoryTest.buildStaysListedAfterFsckHasMovedItsFiles` and `UnerasedMarkersTest`.

# A full disk made a copied disk unavailable at the upgrade

**Found by** a model testing the servers' fixes (`servers5-2`).

**How it showed.** A server of 0.3.0 served from a copy of its data directory. If the copy was full at the upgrade, it stayed unavailable, so its files could not be deleted. If the data directory was full, the copy was refused as "another disk", even after space had been freed.

**Cause.** The copy [gets a new disk id](copied-disk-shares-id-with-original.md). A failed write of that id failed the disk. A failed write of `disks.json` after it left an unknown id at a recorded path.

**Fix.** `disks.json` first records the path without an id, which admits both ids and makes purges wait if the path leaves `server.disks`. If the new id cannot be written, the disk serves under the old one until the next start.

**Cost.** One more write of `disks.json`. A full copy of a directory that has an `origin.json` gets a marker.

**A full data directory.** A failed write of `disks.json` does not fail a disk whose stored entry already makes purges wait after its removal. That holds for an entry without an id, and now for one with the data directory's id: only a disk at its own path stands for such an entry, unless the path leads to the data directory. Any other disk serves only once it is recorded, as in 0.3.0. A link to the data directory that 0.3.0 recorded, and that has been deleted since, needs `forget-disk`.

**Tests.** `copyWhoseIdCannotBeReplacedServesAndStaysRecorded`, `recordedCopyIsAcceptedAfterAFailedWriteOfTheRegistry`, `recordedCopyServesWhileTheDataDirectoryIsFull`, `removedCopyWithTheIdOfTheDataDirectoryIsReported` and `removedLinkToTheDataDirectoryIsNotReported` in `DuplicateDiskTest`.

# A copy removes the record of its unmounted original

**Found by** a model testing the servers' fixes (`servers5-3`).

**How it showed.** A disk and its new copy were both listed, and the original was neither mounted nor declared in `/etc/fstab`. The server wrote beneath the original's mount point. The copy's marker kept purges waiting.

**Cause.** A copy whose original is unreadable keeps the disk id, and takes over the original's entry in `disks.json`.

**Why it is open.** No fix was tried. The server sees the same after `mv` to another file system, where the vacated path is meant to be a new disk, so a fix must refuse that case too.

**Test.** `DuplicateDiskTest.unmountedOriginalStaysRecordedBesideItsCopy` is expected to fail.

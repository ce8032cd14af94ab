# A copy removes the record of its unmounted original

**Found by** a model testing the servers' fixes (`servers5-3`).

**How it showed.** A disk and its new copy were both listed, and the original was neither mounted nor declared in `/etc/fstab`. The server wrote beneath the original's mount point. The copy's marker kept purges waiting.

**Cause.** A copy whose original was unreadable kept the disk id, and took over the original's entry in `disks.json`.

**Fix.** A new copy gets its own id if the original's recorded path is still listed and has no readable identity. The original keeps its entry, so the server does not write there, and purges wait until it is mounted or forgotten. A disk that was only renamed or remounted is no copy, and keeps its id.

**Cost.** `mv` to another file system looks the same. If the vacated path stays listed, it needs `forget-disk` before it becomes a new disk.

**Tests.** `unmountedOriginalStaysRecordedBesideItsCopy` and `movedDiskKeepsItsIdWhileItsPreviousPathIsListed` in `DuplicateDiskTest`.

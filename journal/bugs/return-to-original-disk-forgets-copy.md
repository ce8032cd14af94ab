# A purge ignored the copy of a disk after the server had returned to the original

**Found by** a model testing the servers (`servers11-3`).

**How it showed.** A server ran on a copy of a listed disk, and was restarted on the original. The only marker advised erasing the original. Once it was deleted, `purge --wait` succeeded, although the copy kept its files.

**Cause.** [The leader notices a return](return-to-original-forgets-copy.md) only for the data directory. In `disks.json`, the original simply took the entry back.

**Fix.** An entry records the last copy id of its directory. A directory that takes the entry without having that id among its own adds a marker for the recorded one. If that one's path is still listed but unmounted, it keeps its entry instead. The advice of both markers excludes a directory that is in service.

**Cost.** The optional field `copy_id` in `disks.json`, which release 0.3.0 ignores, and erases when it rewrites the file.

**Tests.** `copyThatTheServerHasLeftIsMarkedOnce` and `unmountedCopyStaysRecordedBesideItsOriginal` in `DuplicateDiskTest`.

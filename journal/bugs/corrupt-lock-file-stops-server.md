# A corrupt inode of `process.lock` stopped a server

**Found by** a model testing the operator's tools (`operator4-5`).

**How it showed.** The server exited at each start with "Structure needs cleaning", although its partition files were intact.

**Cause.** Only `fsck` can free the name of a corrupt inode, and the lock had no other name.

**Fix.** A process that gets such an error locks `process.lock.replacement`. Every other process gets the same error, until `fsck` has run on the unmounted file system.

**Cost.** None known.

**Test.** `CorruptInodeTest.corruptStateFileDoesNotPreventDownloads`.

# A purge did not wait for a removed disk that was a block-level copy of one in service

**Found by** a model testing the servers (`servers11-2`).

**How it showed.** An image of a disk was listed beside it, received files, and was removed from `server.disks`. `purge --wait` succeeded while it held partitions.

**Cause.** [Equal birth times](copied-disk-shares-id-with-original.md) counted as two paths of one directory, so both disks had one id and one entry.

**Fix.** Two such paths are one directory only if they have the same device and inode, or if a temporary file created through one is visible through the other. Otherwise the unrecorded one gets a new id.

**Cost.** One temporary file at the first start on such a copy. A block-level copy that replaces its original stays undetectable.

**Tests.** `DuplicateDiskTest.cloneBesideItsOriginalGetsItsOwnId`.

# A purge did not wait for a removed disk that was a copy of one in service

**Found by** a model testing the operator's tools (`operator4-8`).

**How it showed.** An operator copied the data directory to a new disk, listed that in `server.disks`, and later removed it from the list. `purge --wait` succeeded while the disk held partitions. Before that, a marker had advised erasing the data directory.

**Cause.** Both directories had one disk id, so the data directory stood in for the missing disk.

**Fix.** A listed directory gets a new disk id, and no marker, if the data directory or another listed disk has its id and a different birth time of `identity.json`. Equal birth times may be two mounts of one directory, where two ids would make the server [delete its only files](restart-deletes-files-of-aliased-disk.md) as duplicates. A block-level copy needs [another check](cloned-disk-shares-id-with-original.md). Refusing the copy was rejected, because such a server works under 0.3.0.

**Cost.** At the first start after a disk has moved from a path that is still listed, that disk waits for a read of the other path.

**Test.** `DuplicateDiskTest`.

# A bad sector in `routing.bin` or in a directory stopped the server's start

**Found by** a model testing the servers' fixes (`servers2-1`).

**How it showed.** Each start exited with "Input/output error".

**Cause.** The start tolerated corrupt inodes, but not `EIO`.

**Fix.** `routing.bin` is ignored after `EIO`, as it is with a wrong checksum.
A directory of a build or a table is replaced like one with a corrupt inode if three listings fail with `EIO`, and a direct read of `identity.json` succeeds after each. Otherwise the error may be transient or affect the whole disk.

**Cost.** If such a directory becomes readable again, the server keeps using the replacement, and its [marker](purge-misses-lost-and-found.md) stays until the operator deletes it.

**Tests.** `RoutingStoreTest.ignoresFileWithBadSector`, and `directoryWithBadSectorIsReplacedAndMarked`, `transientIoErrorHidesNoFileAndAddsNoMarker` and `failureOfWholeDiskAddsNoMarker` in `UnerasedMarkersTest`.

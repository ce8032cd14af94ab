# A bad sector in `routing.bin` or in a directory stopped the server's start

**Found by** a model testing the servers' fixes (`servers2-1`).

**How it showed.** Each start exited with "Input/output error".

**Cause.** The start tolerated corrupt inodes, but not `EIO`.

**Fix.** `routing.bin` is ignored after `EIO`, as it is with a wrong checksum.

**Open.** `EIO` on a directory still fails the scan of its disk. Skipping it needs rereads, or a transient error would hide intact files.

**Tests.** `RoutingStoreTest.ignoresFileWithBadSector`. The directory has none.

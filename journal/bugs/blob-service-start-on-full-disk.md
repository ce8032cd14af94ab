# The blob service could not start on a full disk

**Found by** a model testing disk faults (`disks-1`).

**How it showed.** Another file took the last free block of an ext4 file system. Every start then exited with "No space left on device", although the reserve was intact, so no build could be read or deleted.

**Cause.** The start created S3Proxy's temporary directory, which S3Proxy removes after a write. On ext4 a directory needs a block, and the reserve was released only later.

**Fix.** The start empties that directory if it exists, and leaves its creation to S3Proxy. A restart needs no free block, with or without a reserve.

**Cost.** None.

**Test.** `FullDiskRestartTest`.

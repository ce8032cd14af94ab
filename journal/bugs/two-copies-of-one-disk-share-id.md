# A purge did not wait for the second of two copies of one disk

**Found by** a model testing the servers' fixes (`servers5-1`).

**How it showed.** An operator replaced one disk with two, both seeded by `cp -a`, and removed one of them from `server.disks` at the next restart. `purge --wait` succeeded while that disk held partitions.

**Cause.** Disks register concurrently. Both [duplicate checks](copied-disk-shares-id-with-original.md) saw only the entry of the unlisted original, so both copies kept its id, and the second entry replaced the first.

**Fix.** An entry is stored only if no other path has registered its id since the check. Otherwise the registration is repeated, and gives the disk a new id. As before, no lock is held during I/O on the disk.

**Cost.** One repeated registration, at the first start on such copies.

**Test.** `DuplicateDiskTest.concurrentlyRegisteredCopiesOfAnUnlistedDiskGetDifferentIds`.

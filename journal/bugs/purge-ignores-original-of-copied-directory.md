# `purge --wait` did not wait for the original of a copied data directory

**Found by** a model reading the code.

**How it showed.** In the simulation, a server was stopped and started on another host with a copy of its data directory. `purge --wait` then succeeded, and the original kept its files. The scenario `freeze-data-directory` did the same with `cp -a` on real processes, and expected that success.

**Cause.** The copy has the original's disk id, so the leader takes it for the same disk.

**Fix.** Each disk's `origin.json` records the birth time of its `identity.json`. No file-level copy preserves that time, and no restart, rename, remount or new address changes it. If it is later than the recorded one, the server writes a [marker](purge-misses-lost-and-found.md) that keeps all purges pending until the operator deletes it. A directory of an earlier release gets the file at its first start.

Inode numbers were rejected: some file systems change them at a remount, and a copy to a new file system can get the same ones. A new disk id for the copy was rejected, because a copy of a decommissioned directory could then rejoin.

**Cost.** After a restore from a backup, or `mv` to another file system, the operator must delete a marker too. Where the file system stores no birth time, the JDK reports the modification time: `cp -a` is then not detected, and `touch identity.json` looks like a copy.

**Open, with no possible fix: a block-level copy.** Take two histories. In the first, a server stops, its disk is detached and attached again, and it starts. In the second, the disk is also copied while it is detached, and the copy takes its place. A purge must complete in the first and wait in the second. But every process reads the same bytes and receives the same messages in both, and the original sends none, so each program acts alike in both. Waiting in both would block purges after each reboot.

Both histories were run with ext4 on a loop device. The birth, change and modification times, the inode number and generation, the file system id, the device number and the backing file's path were equal. Only the kernel's `diskseq` differed, and it changes at each attachment. A device's serial number, which loop devices lack, would separate some cases, but not a copied image of a virtual machine; it was not tried, because no device here could show that it survives every reboot and kernel upgrade. A copy on which no server starts is unknown for the same reason. Without birth times, `cp -a` changes only the change time and the inode number, as do `chown -R` and, on some file systems, a remount. Only encryption with a key for each build, kept off the disks, would make the original harmless, and that is a new file format.

**Tests.** `UnerasedFilesTest.purgeWaitsForOriginalOfCopiedDirectory`, `UnerasedMarkersTest.restartRenameUpgradeAndNewIdentityAddNoMarker` and the scenario. `RestoredFactsScenarioTest.purgeWaitsForTheOriginalOfACopiedDataDirectory` models a block-level copy, and is expected to fail.

# `purge --wait` did not wait for the original of a copied data directory

**Found by** a model reading the code.

**How it showed.** In the simulation, a server was stopped and started on another host with a copy of its data directory. `purge --wait` then succeeded, and the original kept its files. The scenario `freeze-data-directory` did the same with `cp -a` on real processes, and expected that success.

**Cause.** The copy has the original's disk id, so the leader takes it for the same disk.

**Fix.** Each disk's `origin.json` records the birth time of its `identity.json`. No file-level copy preserves that time, and no restart, rename, remount or new address changes it. If it is later than the recorded one, the server writes a [marker](purge-misses-lost-and-found.md) that keeps all purges pending until the operator deletes it. A directory of an earlier release gets the file at its first start.

Inode numbers were rejected: some file systems change them at a remount, and a copy to a new file system can get the same ones. A new disk id for the copy was rejected, because a copy of a decommissioned directory could then rejoin.

**Cost.** After a restore from a backup, or `mv` to another file system, the operator must delete a marker too. Where the file system stores no birth time, the JDK reports the modification time: `cp -a` is then not detected, and `touch identity.json` looks like a copy.

**Open.** After a block-level copy, the server sees exactly what it sees after its disk was moved, and the leader sees a new address in both cases, as after every restart of a pod. No rule can separate them. A copy on which no server starts is unknown too.

**Tests.** `UnerasedFilesTest.purgeWaitsForOriginalOfCopiedDirectory`, `UnerasedMarkersTest.restartRenameUpgradeAndNewIdentityAddNoMarker` and the scenario. `RestoredFactsScenarioTest.purgeWaitsForTheOriginalOfACopiedDataDirectory` models a block-level copy, and is expected to fail.

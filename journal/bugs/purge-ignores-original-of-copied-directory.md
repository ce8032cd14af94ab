# `purge --wait` does not wait for the original of a copied data directory

**Found by** a model reading the code. **Open.**

**How it showed.** In the simulation, a server was stopped and started on another host with a copy of its data directory. `purge --wait` then succeeded, and the original kept its files.

**Cause.** The copy has the original's disk id, so the leader takes it for the same disk.

**Why it is open.** After a block-level copy, the server sees exactly what it sees after its disk was moved, and the leader sees a new address in both cases, as after every restart of a pod. No rule can separate them, and asking for `--previous-disks-erased` at each new address would block ordinary purges. Comparing inode numbers would find a `cp -a`, but was not attempted: they are not stable on every file system, and a false result would let a decommissioned directory rejoin. The manual says that a purge knows of no copies.

**Test.** `RestoredFactsScenarioTest.purgeWaitsForTheOriginalOfACopiedDataDirectory` is expected to fail.

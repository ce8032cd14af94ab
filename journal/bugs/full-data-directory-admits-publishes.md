# Publishes were admitted although the data directory was full

**Found by** a model testing the servers (`servers11-6`).

**How it showed.** Another program filled the system disk. A publish was admitted for the space of `server.disks`, and stalled on its manifest. No disk reported a problem.

**Cause.** The write probe overwrites a block, which works on a full disk, and admission looked only at the health of the data directory.

**Fix.** With less than 1 MiB free on a file system that no listed disk shares, the server reports no free space, and `status` names the data directory. Keeping the manifest in memory was rejected, because a restart would then need the bucket.

**Cost.** Such a server blocks publishes as one with full disks does.

**Tests.** `VolumesTest.noSpaceCountsWhileTheDataDirectoryIsFull`, which needs root.

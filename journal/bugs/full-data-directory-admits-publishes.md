# A full data directory stalls the swaps of its server (partly open)

**Found by** a model testing the servers (`servers11-6`).

**How it showed.** Another program filled the system disk. A publish was admitted for the space of `server.disks`, and stalled on its manifest. No disk reported a problem.

**Cause.** The write probe overwrites a block, which works on a full disk, and a build's manifest is stored only in the data directory.

**Fix.** With less than 1 MiB free on a file system that no listed disk shares, `status` names the data directory. The swap still waits for space there. Reporting no free space was tried and undone: it stopped repairs towards the server and refused rollbacks in all zones (`servers12-1`, `servers12-2`, `servers12-6`). Keeping the manifest in memory was rejected, because a restart would then need the bucket.

**Cost.** A server that runs as root reports the problem while it can still write to reserved blocks.

**Tests.** `VolumesTest.fullDataDirectoryIsReportedAndLeavesSpaceForRepairs`. `FullDataDirectoryTest` is expected to fail. Both need root.

# A new data directory was used although its declared mount point was not mounted

**Found by** a model testing the operator's tools (`operator4-4`).

**How it showed.** A server downloaded partitions to the parent file system if the unmounted mount point was its data directory, or if a path in `server.disks` reached it through a symbolic link.

**Cause.** [The check](writes-beneath-mount-point.md) ran only for additional disks, and compared the configured path as text.

**Fix.** The check runs wherever a directory gets its identity, on both the configured and the resolved path.

**Cost.** A server with a new data directory exits if `/etc/fstab` has a stale entry above it. The message names the entry.

**Test.** `MountTableTest.initializesNoDirectoryBeneathUnmountedMountPoint`.

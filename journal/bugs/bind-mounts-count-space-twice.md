# Two bind mounts of one file system counted its free space twice

**Found by** a model testing the servers (`servers11-5`).

**How it showed.** A build that could never fit was admitted, and stalled with `Disk full`.

**Cause.** File systems were compared as `FileStore` objects, whose equality includes the mount point.

**Fix.** They are compared by device.

**Cost.** None.

**Tests.** `VolumesTest.bindMountsOfOneFileSystemCountItsSpaceOnce`, which needs root.

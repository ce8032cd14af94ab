# An unmounted mount point was used if it was declared through a link

**Found by** a model testing the servers' fixes (`servers5-5`).

**How it showed.** `/etc/fstab` declared `/mnt/nvme0`, `/mnt` was a link to `/var/mnt`, and the data directory was beneath `/var/mnt/nvme0`. With the disk unmounted, the server wrote to the parent file system.

**Cause.** Links were resolved in the server's path, but not in the declared one.

**Fix.** Both are resolved. A declared path that is itself in the mount table is not accessed.

**Cost.** The initialization of a new directory waits if a declared path leads through a hung file system, or is a link to one.

**Test.** `MountTableTest.refusesMountPointThatIsDeclaredThroughLink`.

# A server wrote beneath the mount point of an unmounted disk

**Found by** reading the code and the known issues (K37).

**How it showed.** A disk that was unmounted when first listed was initialized on the parent file system. `routing.bin` recreated an unmounted data directory.

**Cause.** A new disk has no recorded identity to compare. The writers of small state files did not check the directory's identity.

**Fix.** Those writers now check it. `MountTable` refuses a new disk beneath a mount point that `/etc/fstab` or a systemd mount unit declares and that is not mounted.
A mount point that only a script mounts is an ordinary directory until then: no call can distinguish the two.
Once the disk is mounted over the directory, the server finds another identity there, reports the disk as unavailable, and purges wait. Refusing every new directory on the root file system was rejected, because that is a valid configuration.

**Cost.** None known.

**Tests.** `MountTableTest` and `UnmountedDataDirectoryTest`. `MountTableTest.refusesUnmountedDiskWithoutDeclaration` is expected to fail.

# `forget-disk` advised erasing a healthy disk that had moved

**Found by** a model testing the servers' fixes.

**How it showed.** A disk was destroyed, and another took its path. Before the server's next start, `forget-disk` on that path refused, and advised deleting the healthy disk's files.

**Cause.** Only a server's start records a disk's new path, and the command took any files at the path for those of the missing disk.

**Fix.** The command names the path at which the present disk is recorded, and asks for a restart first. It has no cost.

**Test.** `DiskRegistryTest.forgetDiskDoesNotAdviseErasingADiskThatHasMoved`.

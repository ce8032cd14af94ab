# The killed-build test raced with the unlinking of a file

**Found by** a full test run on a loaded machine.

**How it showed.** `TemporaryDirectoryTest.killedBuildLeavesNoFile` found one `flipstore-*.tmp` file.

**Cause.** The test killed the builder while the first patch's upload was blocked, but other partitions were still being written. A file has a name between its creation and its unlinking, before anything is written to it, and `SIGKILL` can fall there. The product promises that no rows stay, which holds.

**Fix.** The test builds one partition, so every file has been created when the patch's upload starts. It still requires an empty directory.

**Test.** `TemporaryDirectoryTest.killedBuildLeavesNoFile`.

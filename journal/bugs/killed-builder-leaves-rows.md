# A killed builder left rows in temporary files

**Symptom.** After SIGKILL, partition files, patches and copies of the base stayed in `--temp-dir` until the next build there. `purge` did not erase them.

**Cause.** Spill files were unlinked when opened, but these files were passed on by path.

**Fix.** They are passed as a `FileHandle`, which is unlinked before the first write, on Spark too. That replaces the private directory and its lock file. SIGKILL between the two system calls can still leave an empty file.
A process that cleans up after the builder was rejected, because it dies with a container. The handle reads with `RandomAccessFile`: an upload's timeout interrupts its thread, which closes a `FileChannel`.

**Test.** `TemporaryDirectoryTest.killedBuildLeavesNoFile` kills a real build while it uploads a patch.

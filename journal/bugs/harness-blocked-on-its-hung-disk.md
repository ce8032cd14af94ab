# The promise check blocked on a disk that it had hung

**Symptom.** Beside other load, `hang-block-device` failed at its timeout of 720 s, and its file system stayed frozen after the run.

**Cause.** The scenario measured the disk's files with `find` after the freeze. That usually finished before the first write blocked the
loop device. When it did not, `find` could not be killed, `Command` waited for its exit without a timeout, and so the `finally` block
with the thaw never ran. Killing the scenario's namespaces does not thaw a file system.

**Fix.** The files are measured before the freeze, and `Disk.findFiles` fails during any freeze, so that the same mistake fails at once.
`Command` does not wait for a process that it kills at its timeout. A process outside the scenario's namespaces and process group
reads the scenario's output, and at its end thaws the image that the scenario had recorded as frozen.
The scenario's faults, expectations and timeouts are unchanged.

**Test.** `FileSystemFaultsTest.killedScenarioLeavesNoFrozenFileSystem`.

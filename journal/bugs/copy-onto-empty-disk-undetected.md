# A purge ignores a disk that was copied onto its empty replacement under a running server (open)

**Found by** a model testing the servers (`servers13-3`).

**How it shows.** A server starts with an empty replacement in a disk's place. The old disk is copied into it, `identity.json` first and `origin.json` last. No marker is written, and `purge --wait` succeeds although the old disk keeps files of the purged build. It is not a regression, but a gap in [the fix for a replaced disk](disk-replaced-by-copy-without-restart.md).

**Cause.** `Volume.markReplacedDirectory` does nothing for a disk that has been unavailable since the start. `DirectoryOrigin.checkOrigin` then records the incomplete copy as an original.

**Why it is open.** No fix was tried, because no time was left to test one. The tester suggests recording the birth time of `identity.json` in the disk's entry of `disks.json`. Completing the copy before the start avoids the bug.

**Test.** `VolumesTest.incompleteCopyOntoADiskThatWasEmptyAtTheStartIsMarked` is expected to fail.

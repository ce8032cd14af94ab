# A copy of a data directory of release 0.3.0 is not detected

**Found by** a model testing the servers' fixes (`servers3-1`). **Open.**

**How it shows.** A server of 0.3.0 is stopped, its data directory is copied with `cp -a`, and the new release starts on the copy. `purge --wait` then succeeds, although the original keeps its files. With one start of the new release before the copy, the purge waits.

**Cause.** [The detection](purge-ignores-original-of-copied-directory.md) compares a birth time with `origin.json`, which 0.3.0 does not write.

**Why it is open.** No fix was tried. A birth time of `identity.json` that is later than its modification time would show `cp -a`, but not `cp -r`. It would also block purges after an ordinary upgrade of any directory that was ever copied, even if its original is long erased.

**Test.** `DirectoryOriginTest.copyOfDirectoryOfEarlierReleaseIsMarked` is expected to fail.

# A copy of a data directory of release 0.3.0 was not detected

**Found by** a model testing the servers' fixes (`servers3-1`).

**How it showed.** A server of 0.3.0 was stopped, its data directory was copied with `cp -a`, and the new release started on the copy. `purge --wait` then succeeded, although the original kept its files.

**Cause.** [The detection](purge-ignores-original-of-copied-directory.md) compares a birth time with `origin.json`, which 0.3.0 does not write.

**Fix.** Release 0.3.0 overwrites `write-probe` in place each second. In a directory on which it has run, that file's modification time is therefore at least a second after its birth time. In a fresh copy it is earlier (`cp -a`) or about equal (`cp -R`). Without `origin.json`, such a directory gets the marker if it has builds. Release 0.2.0 has no probe, so there the directories of all tables must be older than their birth, which shows a copy that preserved times. [Another rule](copy-with-new-times-undetected.md) shows the other copies.

Comparing the two times of `identity.json` was rejected. It misses `cp -R`, and would block purges after an ordinary upgrade of any directory that was ever copied. So a move that the earlier release has already completed gets no marker: its original may have been erased long ago.

**Cost.** A server of 0.3.0 that downloaded a build but ran for under two seconds in total looks like a copy.

**Tests.** `copyOfDirectoryOfEarlierReleaseIsMarked` and `upgradeInPlaceAddsNoMarkerEvenToAnOldCopy` in `DirectoryOriginTest`.

# A copy over the files of an older directory counted as a rename

**Found by** a model testing the servers (`servers11-7`).

**How it showed.** A server moved from directory A to its copy B. Later, B was copied over what remained of A, and the server started there. `purge --wait` succeeded, although B kept its files.

**Cause.** `cp` overwrites `identity.json` in place, which keeps its birth time. Only a later birth time than the recorded one counted as a copy.

**Fix.** `origin.json` records the exact birth time too, and any other one shows a copy. A change is ignored if it only shows that the system has ceased to report birth times. The opposite change cannot be told from `cp -R` followed by `cp -a` (`servers12-5`), so it adds a marker.

**Cost.** One field in `origin.json`, which no earlier release reads. The marker gives the older directory's birth as the time of the copy.

**Tests.** `copyOverTheFilesOfAnOlderDirectoryIsMarked`, `copyOverAnOlderDirectoryIsMarkedIfItsSourceHasEqualTimes` and `modificationTimeOfTheIdentityAddsNoMarker` in `DirectoryOriginTest`.

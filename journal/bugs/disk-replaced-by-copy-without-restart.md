# A purge ignored a disk that its copy had replaced under a running server

**Found by** a model testing the servers (`servers11-1`).

**How it showed.** A disk was copied with `cp -a` and unmounted, and the copy was mounted in its place. The server recovered on the copy, and `purge --wait` succeeded although the original kept its files.

**Cause.** A volume checked its origin only at its first probe. Later checks compared only the disk id, which a copy shares.

**Fix.** Each check of a volume's identity compares the birth time of `identity.json` too. A copy makes the disk unavailable. The next probe then registers it as a start would, which adds the marker, and its files are scanned. An incomplete copy may lack `origin.json`, so the volume then adds a marker itself (`servers12-4`), [unless the disk was empty at the start](copy-onto-empty-disk-undetected.md). A copy of the data directory stays unavailable until a restart, because the process holds no lock on it, and the leader learns of copies only at a start.

**Cost.** One more `stat` for each check. Redirecting the data directory's path to a copy now needs a restart.

**Tests.** `diskThatIsReplacedByItsCopyIsMarkedAndLoadedAgain`, `diskThatIsReplacedByAnIncompleteCopyIsMarked` and `dataDirectoryThatIsReplacedByItsCopyIsRefusedUntilItReturns` in `VolumesTest`.

# The marker of a copied disk advised erasing a disk in service

**Found by** a model testing the servers' fixes (`servers3-3`).

**How it showed.** Two disks exchanged their paths, and one was later copied to a third. `status` named the other disk in service as the original to erase. After a copy to the same path on another disk or host, the only path in the advice was that of the copy.

**Cause.** `origin.json` kept the path of the directory's first start, and the advice assumed that a path identifies a disk.

**Fix.** A start at another path updates the path and keeps the recorded birth time. The advice says that the path is the last known one, possibly on a previous disk or host, and that the copy and the server's other disks must stay.

**Cost.** One write of `origin.json` after a change of path.

**Tests.** `markerNamesPathOfOriginalAtItsLastStart` and `markerExcludesCopyThatHasPathOfOriginal` in `DirectoryOriginTest`.

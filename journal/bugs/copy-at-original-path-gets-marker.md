# A copy at its original's path gets a needless marker

**Found by** a model testing the servers' fixes (`servers5-4`).

**How it showed.** A copy took the path of its original, which stayed in service at another path. A marker advised erasing the original, and purges waited until it was deleted.

**Cause.** The directory at the recorded path kept the disk id, even if `origin.json` showed that it was the copy.

**Fix.** The original takes the entry in `disks.json`, and the copy gets a new id and no marker, whichever registers first. A new copy at a recorded path reads the other listed disks for at most three seconds, because any of them may hang. Only a directory with the same recorded birth time counts as the original, so an earlier ancestor does not suppress the marker.

**Cost.** Beside a hung disk, the first start of such a copy takes three seconds longer. A copy that becomes the data directory keeps its marker, because the server opens that directory before any disk. The guide says to delete it.

**Tests.** `copyAtThePathOfItsListedOriginalGetsNoMarker`, `copyBesideAnEarlierAncestorIsMarkedForItsUnlistedOriginal` and `hungDiskDoesNotBlockACopy` in `DuplicateDiskTest`.

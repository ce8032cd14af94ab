# A copy at its original's path gets a needless marker

**Found by** a model testing the servers' fixes (`servers5-4`).

**How it showed.** A copy took the path of its original, which stayed in service at another path. A marker advised erasing the original, and purges waited until it was deleted.

**Cause.** The directory at the recorded path keeps the disk id, even if `origin.json` shows that it is the copy.

**Why it is open.** No fix was tried. The copy would have to read all other listed disks before it starts, and any of them may hang. Deleting the marker ends the wait.

**Test.** `DuplicateDiskTest.copyAtThePathOfItsListedOriginalGetsNoMarker` is expected to fail.

# A hung data directory blocked the recovery of another disk

**Found by** a model testing the servers' fixes (a lead of `servers3`).

**How it showed.** In a unit test, the scan of a second disk did not end while another thread held the markers' lock, as the write probe of a hung data directory does.

**Cause.** Each scan read the markers again, and they are in the data directory.

**Fix.** Only the data directory's scan and probe read them. A scan that must write a marker, because its own disk is corrupt too, still waits.

**Cost.** None.

**Test.** `UnerasedMarkersTest.scanOfAnotherDiskDoesNotWaitForTheLockOfTheMarkers`.

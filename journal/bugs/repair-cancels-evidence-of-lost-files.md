# A repair erased the evidence for a marker that could not be stored

**Found by** a model testing the servers (`servers11-8`).

**How it showed.** The data directory was full when a server found that `fsck` had moved files of another disk to `lost+found`. After the repair and a restart, there was no marker, and `purge --wait` succeeded.

**Cause.** The orphaned ledger entries were kept as the evidence for the next start, but the repair gave them files again.

**Fix.** If the marker cannot be stored, the disk's ledger gets an entry that belongs to no partition. It stays orphaned until a scan has stored the marker.

**Cost.** If the marker is stored late and deleted while its build remains, the next start writes it once more.

**Tests.** `UnerasedMarkersTest.markerThatCouldNotBeStoredReturnsAfterTheRepair`.

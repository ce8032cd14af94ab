# A corrupt inode of a manifest or a build directory

**Found by** a model testing disk faults (`disks-3`).

**How it showed.** With a corrupt inode of `manifest.json`, the build's intact partitions stayed out of service. With one of a build directory, the server exited at the start.

**Cause.** `ManifestDownload` failed if it could not rename over the old manifest. `VolumeScan` fails for the whole disk if it cannot list one build directory.

**Fix.** If the manifest's path exists but is no readable regular file, and cannot be replaced, the server keeps the downloaded manifest in memory only.
The partition files then count as unverified, and are served once they have been compared with it.

A build whose directory or table directory cannot be listed because of corruption (`EUCLEAN`, `EBADMSG` or `ELOOP`) moves to `tables/TABLE@replacement/`. Skipping it in the scan
would not be enough, because its downloads would fail and make the disk read-only. Other errors, `EIO` included, still fail the scan, since they may be transient and the files intact.
The corrupt directory stays reported, so a purge waits for `fsck`. A corrupt table directory hides its builds, so it counts as an unscanned disk.

The same fault in `routing.bin` stopped the start, and in `write-probe` it kept the disk read-only. Both now continue under a name that ends in `.replacement`.
The start reads the newer of the two routing files, and treats a corrupt inode like a wrong checksum.

**Cost.** Until `fsck` runs, each start downloads a corrupt manifest and verifies that build's files again. The space of a corrupt directory stays occupied.

**Tests.** `CorruptInodeTest` and `RoutingStoreTest.storesRoutingBesideCorruptInode`.

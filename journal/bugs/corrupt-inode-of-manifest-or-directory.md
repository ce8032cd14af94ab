# A corrupt inode of a manifest or a build directory

**Found by** a model testing disk faults (`disks-3`).

**How it showed.** With a corrupt inode of `manifest.json`, the build's intact partitions stayed out of service. With one of a build directory, the server exited at the start.

**Cause.** `ManifestDownload` failed if it could not rename over the old manifest. `VolumeScan` fails for the whole disk if it cannot list one build directory.

**Fix.** If the manifest's path exists but is no readable regular file, and cannot be replaced, the server keeps the downloaded manifest in memory only.
The partition files then count as unverified, and are served once they have been compared with it.

**Cost.** Until `fsck` runs, each start downloads that manifest and verifies that build's files again.

**Open.** The directory is not fixed. Skipping it in the scan is not enough: downloads of the build would fail on that disk and count as write failures of the disk,
so they need another directory or another disk.

**Tests.** `CorruptInodeTest`; `unreadableBuildDirectoryDoesNotPreventStart` is expected to fail.

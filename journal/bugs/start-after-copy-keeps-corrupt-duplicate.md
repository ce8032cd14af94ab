# A start after a copy deleted an intact file and kept a corrupt one

**Found by** a model testing the servers (`servers13-1`, `servers13-2`, `servers13-5`).

**How it shows.** A server starts with two files of a partition, deletes the intact one and reports ready. Lookups fail with `READ_FAILED`. With a bucket or a peer, the cost is failed reads on this replica and a download. Without one, no file of the partition remains.

| Find | Trigger | Regression |
|---|---|---|
| `servers13-1` | The directory with the replacement of a corrupt file is moved with `cp -a`. | Yes, from 666d33a0 |
| `servers13-2` | The disk with the corrupt file is replaced by its `cp -R` copy, with `identity.json` copied first. | Yes, by the code from 986f327d |
| `servers13-5` | A copy with a corrupt block becomes the data directory, and its original is in `server.disks`. | No |

Both regressions come from [the fix that compares file times](restart-keeps-corrupt-duplicate.md). Before it, the first file to load was kept, which was the intact one in these layouts and the corrupt one in others.

**Cause.** `LocalFiles.addFile` selects the file to delete by modification times, and distrusts those before the birth of the disk's `identity.json`. That distrusts the intact file in the first case, trusts the corrupt one in the second, and distrusts both in the third.

**Fix.** The times still select the file to serve, but no longer the one to delete. The other file stays open as a duplicate until the served one has passed a scrub, which is due at once. If the served file is damaged or its disk fails, the duplicate takes its place without a download.

**Cost.** One read of each duplicated file at the rate of a download, and its space until then.

**Test.** `SeveralDisksTest.restartKeepsTheIntactFileOfACopiedDiskBesideACorruptOne`. It has the first trigger. The other two have no test of their own.

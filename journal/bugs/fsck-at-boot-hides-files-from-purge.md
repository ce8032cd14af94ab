# A purge succeeded after `fsck` had run before the server saw the corruption

**Found by** reading [the first fix](purge-misses-lost-and-found.md), and by a model testing it (a lead of `servers3`).

**How it showed.** `fsck` at a boot moved partition files to `lost+found`, and `purge --wait` exited with 0. With `errors=remount-ro` the server saw the corruption but could not store its marker, with the same result.

**Cause.** A server knew its files only by listing their directories, so a file that was gone had never existed.

**What did not work.** Only root can list ext4's `lost+found`, and its attributes show nothing: after `e2fsck` 1.47 had moved two files there, its size, link count and all its times were unchanged. A list of builds misses the usual repair, which keeps a directory and moves its entries. A list in one file cannot be rewritten on a full disk, where deletions must work.

**Fix.** Each disk has a ledger, with one empty file for each partition that it holds or is downloading. At each scan, an entry without a file causes the build's marker. An entry is created after its file is durable and durably deleted before it, so a crash causes no marker. Renames need no update. Release 0.3.0 deletes files without their entries; it also writes zeros to `write-probe`, where this release writes a 1, so the first scan after it rebuilds the ledger without a marker.

**Cost.** One inode for each partition, and one more directory sync for each download and each deletion. A partition file that an operator deletes causes a marker too, if the server restarts before replacing it.

**Limits.** A power loss can lose the entry of a download that has just begun. A fault that destroys both an entry and its file's name leaves no evidence, as does `fsck` directly after a run of 0.3.0. The server then sees exactly the disk that it would see had it never downloaded the file, or had 0.3.0 deleted it.

**Tests.** `UnerasedFilesTest.purgeWaitsAfterFsckAtBootUntilMarkerIsDeleted` and `UnerasedMarkersTest`.

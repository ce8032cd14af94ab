# On MinIO, a purge left incomplete multipart uploads

**Found by.** The project's own test against MinIO (K45).

**How it showed.** Deleting a build aborted none of its incomplete uploads, which only files over 5 GB use.

**Cause.** MinIO takes the prefix of a listing of uploads for a whole key.

**Fix and cost.** If that listing is empty, the store lists the bucket's uploads and filters them, at the cost of one request per deleted
build. Against a real MinIO, the second listing returned the upload, but no longer after MinIO had restarted. It then lists
an upload only for its exact key. So a builder writes an empty `FILE.upload` before each multipart upload, and the deletion of a build aborts the uploads
of each such `FILE`. Against MinIO 2025-01-20 after a restart, a deletion left the part without that object, and removed it with it.
Builders and leaders of earlier releases neither write nor read it. The rest
of K45 is unchanged: a server's read and network buffers, the short delay before its cache is overwritten, and a killed builder's temporary
files. No lookup can reach them, and the manual names them.

**Test.** `S3FaultTest.abortsUploadsThatOnlyAListingWithoutPrefixReturns` and `IncompleteUploadTest`.
`TemporaryDirectoryTest.killedBuildLeavesNoFile` is an expected failure: partition files and patches are uploaded by path, so they cannot be unlinked while
open as spill files are, and a purge has no access to a builder's machine. The next build there deletes them.

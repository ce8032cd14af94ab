# A brief disk fault deleted intact files, or a retained manifest

**Found by** a model testing the servers (`server-1`, `server-6`).

**How it showed.** Reads that failed for 1.5 s deleted 22 to 30 of 32 files. After a disk outage of three seconds, a rollback needed the bucket.

**Cause.** Every I/O error counted as damage, in lookups, the scrub and the scan. A download also deleted its verified file if opening it failed.
A retained build requires no partitions, so it looked unused while its disk was away, and its manifest was deleted.

**Fix.** Only a `CorruptFileException` deletes a file. Any other failure makes it an `UnreadableFile`, which is out of service while `RereadScheduler` repeats the failed read
and a replacement is downloaded. Repeating only that read, instead of verifying the whole file, returns a large disk to service quickly; lookups still verify every block.
A build is removed only when the routing keeps none of its partitions.

**Cost.** A file with a bad sector keeps its space until its replacement is complete, unless [the replacement needs that space](unreadable-file-blocks-its-replacement.md).

**Tests.** `IntactFilesTest`.

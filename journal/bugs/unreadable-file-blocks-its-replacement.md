# An unreadable file occupied the space of its replacement

**Found by** a model testing disk faults (`disks-2`). It is a regression from [keeping files after a read error](read-error-deletes-intact-files.md).

**How it showed.** With one bad sector on a disk that was 93.5% full, `status` showed "Disk full" indefinitely, the partition's lookups failed and the server stayed unready.

**Cause.** An `UnreadableFile` was kept until its replacement was complete, and `DownloadScheduler` refused the replacement for lack of space.

**Fix.** If a download fits on no disk and would fit in the space of the unreadable file, that file is deleted, but only when its disk is healthy, eight rereads
have failed (at least 6 s), and `SourceCheck` has read a source's copy and verified its checksum. So neither a brief fault nor a corrupt or absent source costs an intact file.

**Cost.** In this case the file is transferred twice.

**Tests.** `UnreadableFileRepairTest`, which needs root to mount a tmpfs.

# A purge does not erase a server's I/O buffers

**Found by** the project's own review (part of K45). **Open.**

**How it shows.** After a file is closed, the read slot of its last lookup still holds the record. Only a reader of the process's memory or of a core dump can see it. The manual promises erasure from the bucket, the disks and the record cache, and excludes these buffers.

**Cause.** Buffers are reused without being cleared.

**What was tried.** A server with a cache of 4 MiB downloaded 2,000 marked values of 332 bytes and served each twice. Three seconds after `drop` and `purge --wait`, its memory was searched for the marks, in one run for each variant.

| Variant | Distinct values in native memory |
|---|---|
| Unchanged | 1,038 |
| Each event loop clears its read slots, pooled keys and scratch buffers when a file closes | 1,058 |
| Also, each download clears its buffers, and each reply buffer is cleared once it is sent | 681 |

**Why it is open.** A third of the values remained with all buffers cleared that this load uses and the server owns. The other copies are presumably in the JDK's cached socket buffers, in memory that Netty freed when a buffer grew, and in the C allocator's free lists, none of which has an interface for clearing. The collector also leaves old copies of the objects that it moves, and TLS adds its own buffers. A partial erasure would add work to every reply and support no promise, so it was not kept. A restart of the server discards all copies.

**Test.** None for these copies. Read slots and reply buffers have [since been zeroed](purged-records-in-read-slots.md).

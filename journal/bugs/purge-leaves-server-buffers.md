# A purge does not erase a server's I/O buffers

**Found by** the project's own review (part of K45). **Open.**

**How it shows.** After a file is closed, the read slot of its last lookup still holds the record. Only a reader of the process's memory or of a core dump can see it. The manual promises erasure from the bucket, the disks and the record cache, and excludes these buffers.

**Cause.** Buffers are reused without being cleared.

**Why it is open.** No fix was tried. Clearing the read slots would be small, but would erase only one of the copies. A reply also passes through the heap, Netty's pooled buffers and, with TLS, the TLS engine's. The pool has no way to clear its free memory, and the collector leaves old copies of the objects that it moves. Clearing each buffer at its release would add work to every lookup and still miss those. A restart of the server discards them all.

**Test.** `ReadPathFaultTest.closingFileErasesItsRecordsFromReadSlots` is expected to fail.

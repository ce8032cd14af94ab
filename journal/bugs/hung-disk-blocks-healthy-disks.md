# A hung disk blocked lookups on the healthy disks

**Found by** a model testing the servers (`server-4`), and by reading for the HTTP port.

**How it showed.** With 16 reads of 60 KB values hung on one disk, that client's lookups timed out even after the partitions had moved.

**Cause.** Hung reads kept their buffers, which counted against one limit per connection and one per server.
By reading, uploads and canary probes also read the disk on virtual threads, where they occupy the carriers of the HTTP port, and aborting a hung upload blocked while holding the uploads' lock.

**Fix.** Buffers of running reads are counted per disk. Each disk may hold a quarter of the server's budget in each of two size classes. This acts at once, whereas failing the reads of an
`unavailable` disk would take 10 s and could not free their memory. HTTP handlers read the disk through `BlockingCalls`.

**Cost.** At most about 64 MiB of large values are read from one disk at once; the effect on throughput was not measured. [A later fix](several-hung-disks-exhaust-buffers.md) made the share depend on the other disks.

**Tests.** `ReadPathFaultTest` and `BlockingCallsTest`.

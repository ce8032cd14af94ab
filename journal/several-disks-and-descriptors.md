# Several disks, descriptors and restarts

**Problem.** At 2 TB per version a server has several disks and 12,000 to 120,000 files. Release 0.1.0 had one directory and one
descriptor per file. Its reconciler thread renamed files and waited for their running reads, so one hung read stopped every download.

## Disks

A `Volume` has a directory, a pacer and one thread for changes of names. That thread also reads one block each second.

- **Passive detection**, from reads that started and never ended, was rejected before it was built: once the partitions are withdrawn no read
  arrives, so nothing would ever show that the disk works again.
- **Renames on the volume's thread** need an order. A damaged file is renamed for deletion, and its replacement is renamed to the same
  name. With both on one thread, the deletion can never take the new file.
- **The coordinators know nothing of disks.** A server reports fewer ready partitions and less space, which they already handle.
- **Manifests stay in the data directory.** A disk that returns may hold files of a build that was deleted and built again under its id.
  Such a file is older than the manifest, so it is verified in full before it is served.

With real processes, three directories, 2,000 partitions, a descriptor limit of 700, no other replica and 3,000 lookups/s, moving one directory away
failed 623 lookups within one 3-second window and gave no wrong answer. The other two disks then held 1,000 files each.

Not detected: a disk whose writes hang while its reads work. Its downloads stall, and the coordinators treat the server as a straggler.

## Descriptors

Refusing a publish would need the limit in admission, placement and repair. A cache needs nothing outside the server: a lookup
already pins its file, so eviction only has to check that count, and a miss takes the thread pool that exists for machines without io_uring.

## Restart

`measure-server-restart` on an 8-core virtual machine, from the kill to readiness, with a cold page cache and a descriptor limit of 20,000.
The time includes two JVM starts, the coordinators' wait for the old process, and the 2 s for clients to reconnect.

| Files | Seconds | Descriptors | Peak resident memory |
|---|---|---|---|
| 8,200 tiny ones, and 12,288 sparse ones with the indexes of 6 TB | 10.5, 10.8, 12.0 | 6,700 | 2.6 to 2.7 GB |
| 82,000 tiny ones in 200 tables | 13.1, 12.6, 12.6 | 10,141 | 1.3 GB |

Indexes load on 16 threads per disk. The gain of that alone was not measured. Every heartbeat used to rebuild the catalog entry of each
partition; it now reuses the arrays of unchanged builds, and completed downloads share one new catalog every 50 ms.

## Scrub

8 MB/s covers 4.8 TB a week, and a restart began again from the same file. The rate now follows the size of the data, and a file's
modification time records its last check.

## The lease clock

A hypervisor can stop `CLOCK_BOOTTIME`. The only evidence inside the guest is the later step of the wall clock. Using the wall clock
itself would let a backward step extend a lease, and keeping the largest offset would miss a pause after a backward step. So forward steps are summed.
This was tested with injected clocks, not under a hypervisor.

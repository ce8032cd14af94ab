# Sorting a table on one machine

## Problem
The goal is 3.5 million 50-byte records/s per core, which is 285 ns per record, and 500 million records in a 2 GiB heap.
The partition count depends on the input size, which is known only at the end. Current figures are in docs/building.md.

## Design
Hashes are uniform, so the builder uses a distribution sort. Threads append records to 1,024 bucket files by the leading
hash bits; then each bucket is radix-sorted in memory and streamed into the partition writer. Default partition counts
are powers of two, so no bucket is read twice. A bucket that exceeds a thread's memory is distributed again, and a single
hash that exceeds it (one key repeated millions of times) is collapsed while it streams.

Sorted runs with a merge were rejected by arithmetic and not built: 500 million records give about 1,700 runs of 16 MB,
and so 11 unpredictable comparisons per record in the merge alone.

Records carry neither their hash nor their line through the sort, which would each add 8 bytes to 55. The hash is computed
again, and a build with conflicting duplicates reads its input a second time to locate the examples.

## Steps
One core of an AMD EPYC virtual machine; million records/s in three runs.

| Step | Records | Result |
|---|---|---|
| First version (`2334751`) | 60 million | 1.87, 2.94, 2.56 |
| Batch 8 KiB of records and prefetch their destinations (`23a7704`) | 60 million | 2.86, 2.92, 2.78 |
| One copy for an unpacked record; a generator that does not allocate | 100 million | 2.70, 3.98, 4.06 |
| Transparent huge pages | 100 million | 2.72, 4.13, 3.90 |

- The first profile put 15 to 20% of the time in one call of the key hash, while two later calls on the same keys took 3%
  together. The likely cause: its loads waited for the previous record's store to one of 1,024 buffers, a cache miss.
  Batching removed that from the profile. The median rose by 12%, but stayed within the earlier range, so the gain is not proven.
- The third row changes three things that were not timed separately, and two belong to the benchmark: the old generator
  was about 10% of the profile, and a longer run dilutes the 2 s of JIT compilation. RocksDB gets the same generator.
- Huge pages were expected to speed up the scattered writes and did nothing, so `flipstore` does not enable them.
  The benchmark script leaves them on for both builders.

## Large values and killed builds

The memory budget at first covered only the sort buffers. A thread also holds up to five copies of its current record, so
16 MiB values on many threads exhausted the heap. Reserving that for every build would cut the threads of a 2 GiB heap from
38 to 10. Instead the reservation follows the largest record seen: surplus threads stop between splits, and the second phase
starts with fewer.

A killed build used to leave its partition files. Unlinking them at creation, as with the buckets, does not work because
the S3 client uploads by path. Each build now locks a file in its directory and deletes the directories whose lock is free.
A process id in the name would misjudge builds in containers that share the directory.

## What limits it
About a fifth of the one-core profile is the kernel moving temporary files through the page cache. On 32 threads the kernel
takes a third to a half, and records per CPU-second fall from 3.9 to 1.8 million. So scaling is near linear to 4 cores,
6x on 8, and 9 to 12x on 32. That limit, 2.4 GB/s, is not the disk, and its cause was not profiled.

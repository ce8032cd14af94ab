# Sorting a table on one machine

## Problem
The goal is 3.5 million 50-byte records/s per core, which is 285 ns per record, and 500 million records in a 2 GiB heap.
The partition count depends on the input size, which is known only at the end.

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

## Scaling past 8 cores

100 million records took 4.2 s on 30 cores, and 1.8 s when repeated in the same JVM. Progress stood still for about a
second at the start of each phase, and async-profiler put 40% of the samples in C1's profiling code.

The first guess, long C2 compilations, was wrong: the compilation log shows almost none during the stalls. In profiling
code every thread updates the same counters, so an iteration takes microseconds, and each loop in turn must still reach
its compile threshold. One thread gets there sooner. Single runs on 30 cores, in seconds:

| Option | Time |
|---|---|
| All threads at once | 4.2, 4.7 |
| 12 compiler threads | 4.3 |
| `-XX:CompileThresholdScaling=0.1` | 3.5 |
| `-XX:-TieredCompilation` | 3.1; rejected untried for small builds, which would run interpreted |
| One thread for 100, 200 or 400 ms, then all | 3.8, 3.1, 3.6 |
| One thread for 100 ms, then doubling every 50 ms | 3.2 |

The builder now doubles its threads every 70 ms, and starts the rest once one has finished, so small builds do not wait.
Later builds in the same JVM start all threads at once.
Million records/s in three alternating runs of `BuildBenchmark 100000000` with a 2 GiB heap:

| Cores | Before | After |
|---|---|---|
| 1 (40 million records, both at once) | 2.23, 2.82, 2.78 | 3.24, 2.11, 3.02 |
| 8 | 17.5, 15.5, 17.9 | 19.4, 18.6, 20.2 |
| 16 | 22.1, 21.0, 22.1 | 28.1, 27.7, 28.2 |
| 32 | 23.7, 24.2, 22.0 | 37.9, 34.7, 36.7 |

This machine was slower than that of the steps above, where the old code gave 3.6 on one core, 23.6 on 8 and 34.4 on 32,
and 47 for 500 million records.

A large heap made builds slower: 30 threads filled 2 GiB of write buffers, which cost page faults and copying by the
collector. With 16 KiB chunks, single builds of 30 million rows took 8.6 s in place of 9.6 (Parquet) and 10.7 in place of
12.6 (Avro). The buffers now total 512 MiB, or 16 MiB per thread if that is more. Adding `-Xmn1g` and huge pages gave
6.2 s for Parquet, but a fixed young generation does not suit small heaps; huge pages alone gave 11.4 s.

## What limits it

A warm JVM builds 55 million records/s on 30 cores, at 2.1 million per CPU-second. In a profile of 500 million records the
kernel has 31% of the samples, a third of them at spin locks, and three quarters in writes to the page cache. Reading also
slowed to a fifth after about 23 GB, which matches the kernel's limit on dirty pages, so larger builds wait for the disk.

## Speed at 1a36fec

Generated incompressible 50-byte records, a 2 GiB heap, and a virtual machine with 32 AMD EPYC vCPUs and 125 GB of
memory. Times cover generation, sorting, writing, read-back and JIT compilation, but no upload. Temporary files fit in
the page cache here; where they do not, expect the disk to be the limit.

```sh
testing/benchmarks/run compile
FLIPSTORE_JAVA_OPTIONS=-Xmx2g taskset -c 0-7 testing/benchmarks/run BuildBenchmark 100000000    # 8 cores
FLIPSTORE_JAVA_OPTIONS=-Xms6g taskset -c 0 testing/benchmarks/run RocksDbBenchmark 40000000 0   # or 10 filter bits
```

| Builder | Cores | Records | Million records/s: median (range of 3 runs) | Bytes per record |
|---|---|---|---|---|
| RocksDB 11.8, 10-bit filter | 1 | 40 million | 1.38 (1.02-1.42) | 60.5 |
| RocksDB 11.8, no filter | 1 | 40 million | 1.47 (1.13-1.66) | 59.2 |
| Flipstore | 1 | 40 million | 3.63 (1.88-3.79) | 50.7 |

These three ran at the same time, and each lowest figure is the first run on a newly started machine. RocksDB gets
an in-memory primitive sort and an uncompressed `SstFileWriter`.

Scaling was measured on another day, when one core was slower:

| Cores | Records | Million records/s: median (range of 3 runs) |
|---|---|---|
| 1 | 40 million | 3.0 (2.1-3.2) |
| 8 | 100 million | 19.4 (18.6-20.2) |
| 16 | 100 million | 28.1 (27.7-28.2) |
| 32 | 100 million | 36.7 (34.7-37.9) |

On 32 cores, about a third of those 2.7 s is JIT warm-up. 500 million records also build within the 2 GiB heap.

For ten rows, `time flipstore build` gives 1.1-2.3 s, and `time flipstore push --wait` on the default local cluster 2.7-4.4 s.

## The radix sort against Arrays.sort

`BuildBenchmark 150000000`, alternately, in million records/s:

| Machine | Radix sort (last in `d2a2832`) | `Arrays.sort` (`250e4aa`) |
|---|---|---|
| 8 cores | 12.1, 15.7, 15.1 | 15.3, 15.1, 14.7 |
| 16 cores | 19.9, 31.9, 29.3 | 29.2, 29.7, 25.9 |

Each first radix run was the machine's first large build. In the other pairs the radix sort led by 3 to 13%, and the medians are
equal. That is not clearly better, and it needed 16 bytes per record instead of 8, so the library replaced it.

## Against DuckDB

The goal is twice the rate at which DuckDB 1.5.1 sorts the same rows into zstd Parquet, and its rate for wide rows. **Both are missed.** The inputs are six files each: 30 million cookies with an identifier,
and 6 million rows of 20 columns. Three alternating runs used three cores of a 32-core Intel Xeon whose load average was 40 to 58. Times include the JVM's start and the upload, but not the blob service's CPU time.

| Input | Seconds: DuckDB | 0.4.0 | Now | CPU-seconds: DuckDB | 0.4.0 | Now | Median rate against DuckDB; per CPU-second |
|---|---|---|---|---|---|---|---|
| Narrow CSV | 26.8, 21.8, 25.2 | 17.7, 16.5, 17.2 | 17.2, 14.3, 20.3 | 77, 62, 72 | 43, 40, 42 | 39, 33, 42 | 1.5; 1.8 |
| Narrow Parquet | 24.9, 21.4, 28.0 | 22.4, 19.8, 20.3 | 19.5, 18.9, 17.6 | 67, 62, 80 | 48, 48, 49 | 47, 44, 42 | 1.3; 1.5 |
| Wide Parquet | 11.5, 9.4, 10.2 | 32.2, 25.8, 27.9 | 26.0, 24.8, 27.0 | 33, 26, 29 | 76, 61, 67 | 67, 65, 71 | 0.39; 0.43 |

Wide rows now cost what they did, but include the compression of format 2, which stores 61 bytes per row.

### Where the time goes

Percent of the samples of async-profiler, in one further run each. A C program that only hashes, sorts and copies narrow rows took 0.12 CPU-seconds per million on a faster machine; these builds take 1.3 to 1.5.

| Step | Narrow CSV | Narrow Parquet | Wide Parquet | Narrow Parquet on Spark |
|---|---|---|---|---|
| Start, and Spark's driver | 6 | 6 | 5 | 12 |
| JIT compiler | 16 | 18 | 18 | 25 |
| Garbage collector | 0 | 7 | 3 | 5 |
| Read and decode | 15 | 15 | 14 | 12 |
| Encode rows | 3 | 2 | 10 | 2 |
| Spark's shuffle | | | | 10 |
| Distribute and spill | 13 | 14 | 10 | 7 |
| Read back and sort | 13 | 10 | 7 | 5 |
| Compress values | | | 20 | |
| Pack, checksum and write files | 25 | 21 | 10 | 10 |
| Upload | 5 | 4 | 2 | 3 |
| Other | 4 | 4 | 2 | 9 |
| CPU-seconds sampled | 41 | 46 | 69 | 124 |

The cores were busy for 70 to 90% of a run, and no step of a narrow build exceeds a quarter. The start and the compiler are nearly fixed costs, so a larger table should gain up to a fifth.
A wide row becomes JSON with its column names, is spilled and sorted at that size, and is only then compressed. Even without the fixed costs and the compression it takes 39 CPU-seconds against DuckDB's 29.
Reaching DuckDB needs rows that are compressed column by column before the sort, and so a dictionary that is known before the input is read. That was not built.

### What each change gained

CPU-seconds for narrow Parquet, in two alternating runs on the same busy machine. The noise exceeds most of the gains.

| Change | Result |
|---|---|
| Before | 50, 51 |
| Transparent huge pages | 56, 50; for CSV 40 against 50, in one run |
| And C2 kept off class loading, I/O and the S3 client | 41, 39. Under the profiler, the compiler's share fell only from 20 to 18% |
| And `-Xmn256m` | 43, 40. Not kept |
| 32 MB instead of 256 MB of read-ahead in Hardwood | 32, 40 against 39, 39. Not kept |
| Word copies for short fields, no inspection of integers, no boxed booleans | Not timed alone. The share of `encodeJsonObject` in a wide build did not fall |

`diff` and `export` ran with C1 alone, like the short commands. They now have the options of `build`; that gain was not measured.

## A second attempt at wide rows

**The goals are still missed.** Wide rows take about a tenth less CPU time, and narrow rows the same. The inputs and the machine are those above, with DuckDB 1.5.6 and a load average of 40 to 140.
The manifests, which hold each file's SHA-256 and content digest, are equal before and after for all five shapes of generated rows.

| Input | Seconds: DuckDB | Before | After | CPU-seconds: DuckDB | Before | After | Median rate against DuckDB; per CPU-second |
|---|---|---|---|---|---|---|---|
| Wide Parquet | 10.2, 7.5, 9.9 | 25.0, 20.7, 21.1 | 19.7, 19.4, 17.5 | 29, 20, 28 | 64, 53, 55 | 49, 49, 44 | 0.51; 0.57 (before: 0.47; 0.51) |
| Wide CSV, one run | | 18.2 | 15.1 | | 46 | 37 | |
| Narrow Parquet | 21.5, 18.0, 20.2 | 17.2, 19.3, 15.9 | 16.9, 17.8, 18.5 | 62, 52, 59 | 38, 42, 38 | 40, 42, 46 | 1.1; 1.4 |
| Narrow CSV, one run | 20.2 | 13.0 | 13.3 | 58 | 30 | 31 | 1.5; 1.9 |

These runs predate a fix of the sorter's prefetch loop, which had slowed narrow rows. With it, narrow Parquet took 32.8 and 31.1 CPU-seconds beside the old code's 31.6 and 31.8,
and a later wide run by itself took 24.6 s and 57 CPU-seconds.

### What each attempt gained

Consecutive runs of the same code differed by up to a third. So variants of the encoder alternated in one JVM, every 5,000 values, and variants of the build ran at the same time on the same cores, once, under the profiler.

| Change | Result | Kept |
|---|---|---|
| Patricia trie, with one comparison at the end | Wide row: 1,884 to 1,811 ns | No |
| And one word per node, so that a step depends on one load | 1,781 ns; free-text JSON a fifth slower | No |
| A hash table of each token's first three bytes, as in FSST, and four single bytes per store | 1,516 to 1,146 ns; free-text JSON 10.2 to 9.6 us; segment lists 525 to 556 ns. In a build, 9.7 to 7.5 CPU-seconds | Yes |
| That table inside the tokenizer, as a loop over the three lengths | 2,106 to 1,851 ns; segment lists a third slower | No |
| Prefetch 256 rows of each Parquet column of text or 64-bit integers | Reading and distributing: 15.9 to 13.9 CPU-seconds | Yes |
| C2 kept off Hardwood's scheduler, and less inlining in the row loop | Compiler: 9.1 to 7.1 | Yes |
| C2's thresholds raised 5 to 33 times | Compiler: 9.1 to 4.6, and 8.4 to 5.2 after the row above, but then only 0.8 in total. It would prolong [the stall on many cores](#scaling-past-8-cores), which was not measured | No |
| Classify text by its first byte | Statistics: 1.35 to 0.93; unclear in a later run | Yes |
| Prefetch every cache line of a sorted record | Not separable from the noise; the copy that had missed fell from 0.8 to 0.2, and the prefetch rose from 0.2 to 0.5 | Yes |
| Quote a short string with two word copies | JSON: 3.1 to 3.5 | No |
| Write buffers of 48 MiB instead of 512 | Distributing: 4.8 to 5.8 | No |

I first blamed the encoder's time on mispredicted branches and dependent loads. But encoding one value repeatedly took 1,675 to 1,805 ns against 1,738 to 1,903 for different ones, so prediction is not the cause,
and the shorter dependency chain gained little. Only the variant with fewer instructions per token helped.

### The obstacle

| Step of a wide Parquet build | CPU-seconds of 44.5 |
|---|---|
| JIT compiler | 7.9 |
| Start, and training the dictionary | 2.4 |
| Decode Parquet | 3.9 |
| Fields, statistics and JSON | 8.1 |
| Distribute and spill 2.6 GB | 4.4 |
| Read back, sort and digest | 4.9 |
| Compress values | 7.3 |
| Write and upload 0.35 GB | 2.8 |
| Garbage collector and other | 2.8 |

Writing JSON, sorting it and compressing it take 25 CPU-seconds, nearly DuckDB's whole 28. Sorting compressed rows would save most of the 9 for spilling and sorting, but the content digest is a hash of the JSON text,
and equal files need the same greedy tokens, so the other two steps would stay. That leaves about 37, or 0.75 of DuckDB's rate per CPU-second, by arithmetic. The rest is the JVM's fixed cost of 10, which only a larger table dilutes.

For narrow Parquet, of 36 CPU-seconds the compiler took 5.6, the start 2, and page faults of the growing heap over 3. Our builds keep the three cores 70 to 85% busy, beside the blob service, and DuckDB over 90%.

# Block size, index encoding and filter

## Problem
400 billion keys need an index of at most 0.25 bit per key, files of at most 1.06x raw and one disk read per lookup.
With 50-byte records that leaves 20 bits per 4 KiB block and 3 bytes per record.

## Method
One partition with 32 MiB of incompressible 50-byte records; uniform keys, 30% absent; 32-vCPU AMD EPYC virtual machine;
ranges over three runs. "CPU" is hash, index, a copy of the block from memory, checksum and search. "Direct read" is a
whole lookup through O_DIRECT at queue depth 1. The file is small enough for the host to cache, so read times are a lower
bound. These are microbenchmarks; the alternatives were not run in a cluster.

Commit `7b2983f` holds the alternatives: `storage-benchmarks/variants/run` and `FilterExperiment`.

## Block size
| Block | Size | Index, bit/key | CPU, mean us | Direct read, mean us | p99 us |
|---|---|---|---|---|---|
| **4 KiB** | 1.014x | 0.133 | 0.89-1.19 | 78-102 | 119-158 |
| 8 KiB | 1.007x | 0.069 | 1.21-1.59 | 112-124 | 166-188 |
| 16 KiB | 1.008x | 0.038 | 2.06-2.46 | 125-152 | 175-207 |

4 KiB meets both size goals and is the fastest. Smaller blocks were not tried: a disk with 4 KiB sectors cannot read them
directly.

## Index encoding
The index stores each block's first hash, rounded to a bucket. A bucket is never split between blocks unless it exceeds
one, so coarser buckets make the index smaller and leave more of each block empty.

| Encoding | Buckets per block | Size | Index, bit/key | CPU, mean us |
|---|---|---|---|---|
| Elias-Fano | 16 | 1.045x | 0.085 | 0.87-1.08 |
| **Elias-Fano** | **256** | 1.014x | 0.133 | 0.89-1.19 |
| Elias-Fano | 4,096 | 1.012x | 0.182 | 0.92-1.21 |
| `int[]`, binary search | 256 | 1.015x | 0.402 | 0.92-1.20 |

The array is no faster and misses the goal. For each terabyte, 16 buckets would save 120 MB of memory and cost 31 GB of
disk; 4,096 would cost 120 MB and save 2 GB.

Rejected by arithmetic, not built:
- Records that span blocks. They could save at most 1.4% here, and would make some reads 8 KiB.
- One fingerprint byte and two length bytes per record. They alone use the whole 6%, and add 33% to 9-byte records.
  Restart points cost 0.19 byte per record, and bit-packed lengths cost nothing when lengths are equal.

The 1,024-byte limit for inline records is also arithmetic: it keeps blocks about three quarters full at worst, whereas
inline 2,100-byte records would double a table.

## Filter
A Bloom filter in front of direct reads:

| Absent keys | Filter, bit/key | Reads per lookup | Mean us | p99 us |
|---|---|---|---|---|
| 30% | **none** | 1.00 | 78-102 | 119-158 |
| 30% | 10 | 0.70 | 57-67 | 122-143 |
| 90% | **none** | 1.00 | 65-83 | 110-135 |
| 90% | 4 | 0.23 | 16-24 | 96-128 |
| 90% | 10 | 0.11 | 9-12 | 101-121 |

The filter saves reads, but p99 stays one disk read as long as more than 1% of keys are present. In the target fleet
(400 billion keys, 6 copies, 300 servers) a server holds 8 billion keys: 133 MB of index, against 4 to 10 GB of filter,
twice that during a swap. Its 1,700 lookups/s use about 2% of a disk's reads/s, so the saved reads are worth nothing.
The format has no filter. One would pay only on disk-bound servers with small tables, which fit in the cache anyway.

## Fuzzing
Random damage only exercises the checksums, so the fuzz targets repair them after patching a file. The seeded cases found
one bug at once: a partition number above the partition count gave an untyped exception. Jazzer then ran for 150 s on each
target, 194,000 partition inputs and 1.7 million manifest inputs, and found nothing more.

## Size and lookup cost at 1a36fec

Measured on one partition with 32 MiB of records, on an AMD EPYC virtual machine, three runs:

```sh
testing/benchmarks/run compile
testing/benchmarks/run FormatBenchmark BINARY TINY HEX UUID BASE64 JSON
```

| Records (key + value bytes) | File size / raw size | Index memory, bit per key | CPU per lookup, mean |
|---|---|---|---|
| Incompressible, 16 + 34 | 1.014 | 0.133 | 0.76-0.94 us |
| Incompressible, 5 + 4 | 1.025 | 0.024 | 0.77-0.84 us |
| Hexadecimal, 32 + 40 | 0.509 | 0.113 | 0.89-0.93 us |
| UUID, 36 + 36 | 0.533 | 0.118 | 0.93-1.02 us |
| Base64, 24 + 48 | 0.760 | 0.159 | 0.91-1.08 us |
| UUID and a JSON object, 36 + 78 | 0.612 | 0.208 | 0.88-1.11 us |

The CPU time covers the hash, the index, a 4 KiB copy from memory in place of the disk read, the checksum, the search and
decoding. The index takes about 11 bits per block, so its cost per key grows with the record size.

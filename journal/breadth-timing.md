# Timing every interface on unusual inputs

The benchmarks use 50-byte records in at most 32 files. This pass looked for inputs on which some feature is far slower.
Figures are single runs on the default local cluster, on a shared 32-core machine with the load average given, so only
large ratios mean anything.

## Building

Seconds for `flipstore build`, JVM start and upload included, on random hexadecimal text written by PyArrow, fastavro
and Python's `json`. Load 22 to 40.

| Input | CSV | JSON Lines | Parquet | Avro | Parquet on Spark 4.1.2, local mode (load 13 to 29) |
|---|---|---|---|---|---|
| 10 rows | 4.7 | 4.1 | 4.4 | 5.0 | 16 |
| 3 million rows of 50 bytes | 5.5 | 4.9 | 5.1 | 6.6 | 21 |
| 5,000 rows of 2,000 columns | 3.3 | 4.4 | 7.9 | 5.7 | **did not finish** |
| 10 values of 15 MB | **9.7** | **9.3** | 4.2 | 4.5 | 25 |
| 10,000 files of 20 rows | 2.9 | 2.8 | 5.6 | 4.3 | 31 |

The 3 million rows took 5.3 s as TSV, 5.3 s with zstd and 5.9 s with gzip, once gzip
[worked at all](external-assumptions.md#maven). An `s3://` prefix of 2,500 files took 4.8 s. The ten-row builds ran
beside a starting cluster.

**Long text rows took quadratic time.** Each 480 KiB range of a row copied and scanned the whole row so far, one range
after another. A range with no line break is now only appended to a list. Three alternating runs at load 27 to 30, without
a class archive: 6.3, 5.9 and 7.5 s before; 4.3, 4.1 and 4.5 s after, where ten small rows took 3.5 s. Larger ranges for
long rows were rejected untried, because every thread would need a larger buffer. A long quoted field that is full of line
breaks still takes the old path, bounded by the 40 MiB row limit.

**Spark on 2,000 columns** ran out of its default 1 GB heap inside Spark's Parquet reader, and with 8 GB had not finished
after 100 s (load 48). Eight of eight stack samples were in the projection that Spark generates for its file scan.
At load 8 it finished in 78 s with `spark.sql.parquet.enableVectorizedReader=false`, and in 79 s with
`spark.sql.codegen.factoryMode=NO_CODEGEN`. The defaults were not run to the end at that load, so neither setting is
shown to help. A standalone cluster took 92 s, of which 62 s were the two scans of the file's one row group. Spark alone,
counting the same rows without Flipstore, did not finish in 100 s at load 90, and took 52 and 57 s with `NO_CODEGEN`.
So the cost is in Spark's scan. Not fixed.

## Lookups

Median milliseconds per request, one at a time, every value checked. Redis and HTTP include a Python caller. Load 11 to 17.

| Request | Java 17 | Redis protocol | HTTP |
|---|---|---|---|
| 1 key of 10 | 0.25 | 0.34 | 0.31 |
| 1 key of 3 million | 0.41 | 0.35 | 0.50 |
| 100 of them | 1.9 | 2.0 | 3.2 |
| 1,000 | 12 | 13 | 12 |
| 10,000 | 97 | 120 | 107 |
| One 15 MB value | 48 | 105 | 67 |
| Ten 15 MB values | 377 | refused | refused: over 128 MiB |

## Commands

| Command | Seconds on a tiny table (load 17 to 40) | On a larger case (load 11 to 34) |
|---|---|---|
| `push --wait` | 2.4 to 4.0 | 6.4 for 3 million rows; 3.9 for ten rows beside 200 tables |
| `get` | 1.0 | 1.1 for 10,000 keys; 1.5 for a 15 MB value |
| `verify`; `inspect` | 2.1; 2.0 | 1.9; 1.1 for 3 million rows |
| `status`; `doctor` | 1.4; 2.4 | 1.6; 2.1 with 200 tables |
| `freeze`; `unfreeze` | 1.7; 1.6 (TLS) | 5.5; 5.6 for all of 200 tables |
| `versions` | 0.9 | 0.8 after 260 versions |
| `rollback --wait`; `purge --wait` | 2.4; 2.4 (TLS) | 1.8; 0.9 after 260 versions of two builds |
| `drop` | 1.9 (TLS) | 0.7 for 150 MB |
| `publish`, `wait`, `policy`, `undrain`, `decommission`, `override-leases` | 1.3 to 2.5 (TLS) | |
| `drain --wait` | 4.3 (TLS) | |
| `init`; `add-host`; `token`; `plan`; `classpath` | 2.5; 1.5; 1.0; 0.6; 0.6 | |
| `bench generate`; `bench publish` | | 19; 37 for 200 tables |
| `local start` | 9.4 | |
| `demo` | 90 from a fresh clone and an empty Maven repository (load 90 falling to 29); 96 from the tarball on 2 cores | |

Beside 200 tables, the median time from a publish request to `live` stayed at 1.4 s from a table's first 20 versions to
its 260th (load 25 to 52).

## 30 million rows

Keys are 64-bit integers. *Flat* rows have non-ASCII text with quotes, a double and an integer; *nested* rows a list and a
struct. Single runs at load 45 to 100, so CPU time says more than elapsed time.

| Input | Files | Seconds | CPU seconds | Peak resident GB, default heap |
|---|---|---|---|---|
| Flat CSV | 1 | 16 | 59 | 1.7 |
| Flat CSV, zstd | 1 | 13 | 78 | 1.7 |
| Flat CSV, gzip | 1; 500 | 24; 42 | 73; 80 | 1.7; 2.0 |
| Flat TSV | 500 | 24 | 70 | 2.1 |
| Flat Parquet, snappy; lz4 | 1; 5,000 | 9; 9 | 80; 102 | 4.5; 6.7 |
| Nested Parquet, zstd; gzip | 1; 500 | 13; 8 | 84; 109 | 5.0; 6.8 |
| Nested JSON Lines; with zstd | 1; 500 | 14; 6 | 84; 99 | 2.1; 2.1 |
| Nested Avro, snappy | 1 | 12 | 142 | 5.3 |

The two slow runs with 500 text files used no more CPU than the others, and were not repeated on an idle machine. Inputs
with the same records gave partition files with the same checksum, also before and after the changes to the
[readers](input-readers.md#nested-and-wide-parquet) and the [builder](builder.md#scaling-past-8-cores).

On a standalone Spark 4.1.2 cluster, with 8 cores each and at the same time, PySpark built the nested Parquet file in 43 s
and Scala the flat one in 34 s, with the same checksums as `flipstore build`. Avro's other codecs and `s3://` inputs were
not run at this size.

On the nested table, with two servers at load 50 and every value compared with the generator's:

| Request | Time |
|---|---|
| `push --wait`; `verify`; `inspect` | 28 s; 4.0 s; 2.1 s |
| `get` of 1; 10,000 keys | 0.6 s; 1.0 s |
| Java `getAll` of 100; 1,000; 10,000 | 2.2; 5.0; 30 ms |
| `MGET` of the same | 7; 23; 132 ms |
| HTTP batch of the same | 14; 31; 166 ms |
| redis-py pipeline of 1,000; 10,000; 100,000 | 19; 134; 1,562 ms |
| redis-py pipeline of 300,000 | **Timed out after 20 s**. Likely cause: it writes every command before it reads, while the gateway limits unanswered requests |

# Input readers

## Splitting one CSV file

A line break inside quotes looks like the end of a record, so a byte range cannot be parsed alone.

| Option | Verdict |
|---|---|
| Split at any line break, as Hadoop does | Misreads quoted line breaks |
| Count quotes for parity | One literal quote in an unquoted field (`5" disk`) inverts everything after it |
| One thread scans ahead | Exact, but sequential |
| Scan from the first line break speculatively, then confirm with the previous range's last record | Chosen: exact, gives exact line numbers, and also serves compressed streams |

The first version blocked for the previous range, confirmed, and then released the next thread. On 32 idle cores it
parsed one file at 12-14 million records/s, against 157-194 for 32 files and 11 for one core. Each handoff waited for a
thread to be woken and scheduled. Now the confirmation is a continuation that runs on whichever thread is ready last.
On an overloaded machine that alone took one CSV file from 8-10 to 12-21 million records/s, and JSON Lines from 3-5 to 8-11.

The tokenizer is our own because FastCSV produces a `String` per field and cannot start inside a file. FastCSV is the
reference in a differential test, at split sizes down to one byte.

## Other formats

- Parquet: a split is a batch of rows, not a row group, so memory does not grow with threads and a file with one row
  group is still shared. Hardwood returns unsigned integers as signed, and reads a dot in a projected name as a path;
  both are handled, and its results were compared with files from pyarrow and Spark. One reader per file limits one flat file
  to about 26 million records/s. Several readers on different row groups were not tried.
- Avro: blocks are cut under a lock and decompressed outside it. Cutting them ourselves also makes a truncated last
  block an error.
- gzip and zstd text cannot be decompressed in parallel, which limits one file to about 3.5 and 11 million records/s.

## Not guessing

A wrong guess about a delimiter, an encoding or a title row would publish wrong keys. So the readers never switch dialect
by themselves: they refuse a header that looks wrong, and name the option. A floating-point key is refused because it
usually means that an integer column passed through a tool that turned 123 into 123.0.

## Nested and wide Parquet

Nested columns first went through Hardwood's row reader, under the file's lock. Several row readers on different row groups
were rejected untried, because a file may have one row group. Every column is now read as arrays with offsets and null
flags, from which all threads write JSON. Batches also grow with the column count: 2,000 columns had batches of about 30
rows, and each column of a batch is a handoff between threads. Seconds for `flipstore build` in three alternating runs
on 32 cores; "after" includes the [builder's changes](builder.md#scaling-past-8-cores), which were not timed apart:

| One file | Before | After |
|---|---|---|
| 30 million rows with a list and a struct | 22.1, 22.5, 21.8 | 9.7, 8.2, 7.7 |
| 5,000 rows of 2,000 columns | 6.2, 6.3, 6.4 | 4.6, 4.4, 4.3 |

Both readers were compared on 677 columns, from Hardwood's test files and 60 random nested schemas written by PyArrow.
Wherever the old one gave values, the new one gave the same. The comparison exposed two refusals of valid files, both
fixed: some maps of nested lists, and a column whose name also occurs inside an earlier nested column, which Hardwood's
projection matched first.

## Build rates by format

Millions of 50-byte text records built per second, without the upload, as the median and range of three runs. The machine
has 32 AMD EPYC vCPUs, the heap is 2 GiB, and all files fit in the page cache.

| Format | 1 core, 32 files | 32 cores, 32 files | 32 cores, 1 file |
|---|---|---|---|
| CSV | 2.2 (2.0-2.3) | 37.1 (34.5-37.9) | 12.6 (12.5-13.5) |
| CSV, zstd | 2.0 (1.8-2.1) | 35.0 (30.6-38.6) | 7.0 (6.9-7.7) |
| CSV, gzip | 1.6 (1.3-1.7) | 29.6 (27.7-30.1) | 3.2 (3.0-3.3) |
| JSON Lines | 1.9 (1.7-1.9) | 31.3 (30.7-33.3) | 30.4 (29.3-32.1) |
| Avro, snappy | 1.9 (1.9-2.0) | 26.0 (25.5-28.8) | 11.1 (10.8-11.6) |
| Parquet, snappy | 2.1 (2.1-2.2) | 22.4 (22.2-22.5) | 13.3 (13.3-14.0) |

These figures are from commit 0912fa0, in a JVM that has already compiled the code.

```sh
testing/benchmarks/run compile
testing/benchmarks/run InputFileGenerator DIR 24000000    # 14 GB; for one core, 4000000 and taskset -c 2
FLIPSTORE_JAVA_OPTIONS=-Xmx2g testing/benchmarks/run InputBenchmark DIR 24000000
```

`time flipstore build` on 32 cores with the default heap, including the JVM's start and the upload to a local blob service:

| One Parquet file | Seconds: median (range of 3 runs) |
|---|---|
| 30 million rows with a list and a struct; 2.5 GB of keys and values | 8.2 (7.7-9.7) |
| 5,000 rows of 2,000 columns | 4.4 (4.3-4.6) |

## Our CSV tokenizer against FastCSV

`testing/benchmarks/run CsvBenchmark DIR 4000000` reads a cached file on one thread, as far as the UTF-8 bytes of each key
and value, and checks that the readers agree. Millions of records per second on 2 AMD EPYC vCPUs: the median and range of
three JVMs, each the median of five alternating runs. Single runs were up to 70% faster than their median, for every reader.

| Rows | Ours | FastCSV 4.4.1, callback | FastCSV, strings | Ours at 1a36fec, without the dialect checks |
|---|---|---|---|---|
| Two plain fields | 9.9 (8.5-10.0) | 7.1 (6.3-7.3) | 6.1 (5.6-7.4) | 9.8 (8.7-10.3) |
| A quoted JSON value | 2.5 (2.3-2.5) | 2.7 (2.4-2.8) | 2.4 (2.1-2.4) | 2.6 (2.6-2.6) |
| Two of twelve fields | 4.2 (4.0-4.7) | 3.0 (2.8-3.3) | 2.0 (1.9-2.2) | 4.8 (4.3-4.9) |

The earlier reason, that FastCSV must create strings, was wrong: its callback handler does not. Ours is 1.4 times as fast
as that handler on unquoted fields. It is 8% slower where quotes are dense, probably because each quote restarts the
eight-byte search. Our times include the scan for split boundaries, which FastCSV would need in addition to share a file
between threads; that combination was not built. Ours stays for the speed, and because FastCSV has no backslash escapes,
so Spark's default CSV would still need a tokenizer of our own.

## Parquet dictionaries that repeat a large value

The batch size came from the footer's bytes per row, which count a dictionary value once. Hardwood copies the value for
every row of a batch, so a 382-byte file of 3,000 rows of 400 KB ran out of a 1 GB heap, as did 3,000 rows of 17 MB.

The size of the dictionary page bounds its longest value, but ordinary dictionaries reach 1 MB, so that bound would give
ordinary files batches of a few rows. Statistics are optional and truncated. `ParquetDictionaries` therefore decodes each
selected dictionary once more, and its longest value limits both the rows of a batch and the batches in progress. With 32
threads and 1 GB, the first file and 40 rows of 16 MB now build, and the second names the value limit.

It costs two more ranged reads per dictionary of a remote file; the time was not measured. `DELTA_BYTE_ARRAY` pages can
repeat a large prefix in the same way, and are not covered.

# Valid files exhausted the heap or took quadratic time

**Found by.** A model testing the builders (`ingest-10`, `ingest-K33`), and the timing of input shapes.

**Symptom.** Four of DuckDB's default files with 1 KB values failed with `-Xmx2g`. So did a `DELTA_BYTE_ARRAY` page that repeats a
large value. Quoted CSV fields full of line breaks took quadratic time.

**Cause.** Hardwood 1.0.1 kept eight decoded pages per column, and the scheduler assumed 64 MiB per local file. `TextSplitter`
copied and scanned an open record again for every range.

**Fix.** Hardwood 1.1.0 bounds its read-ahead. The scheduler counts two row groups for every open file, by the largest file so
far. An open CSV record is scanned again only once it has doubled.

**Measured.** Four files of DuckDB 1.5.1, with 2.4 million values of 1 KB, build with `-Xmx1g` on 16 threads. One of them builds
with `-Xmx512m`, also as PyArrow 25 and Polars 1.44 write it.

Spark's readers allocate 4,096 rows for every column, so the builder lowers that count for wide files (`SparkInputTest`). 5,000 rows of
2,000 columns then built on Spark with a heap of 1 GB, in 86 s on three cores of a busy machine. The quoted fields of `ingest-K33`
took 9.3 s of CPU time, against 4.1 s without line breaks; the report had 43.7 s and 5.9 s.

**Cost.** None was measurable. For 5 million rows on three cores at load 45, alternating, release 0.3.0 took 4.7 to 6.3 s as CSV and
5.7 to 6.2 s as Parquet. This code took 4.4 to 5.3 s and 5.5 to 6.2 s.

**Second fix.** Hardwood decodes a whole page of every column at once, so `ingest-K33` was refused. DuckDB 1.5.1's default files
also still failed with `-Xmx512m`. Four columns of 1 KB strings thrashed the collector for 13 minutes, until the build was killed.
Lists of 768 floats ran out of heap even with `-Xmx1g`.

Hardwood's limit is now 60% of the heap, and its fetch-ahead at most a sixteenth. A file above that limit is copied to an unlinked
temporary file with small PLAIN pages (`ParquetPageSplitter`), and the read continues at the same row. Lists are judged in advance,
because Hardwood allocates their levels before its check, and decodes a whole chunk if it has no offset index. Both files now read
with `-Xmx512m`, and give the checksum of the records that they give with `-Xmx4g`. PyArrow and Polars were not available for this run.

**Cost of the copy.** Only such files pay it: disk space for their decoded columns, and time. The four columns built in 17 s
with `-Xmx512m` and in 9 s with `-Xmx2g`, in one run each on three busy cores. The copy uses Hardwood's internal codecs.

**Open.** A page is still decompressed whole, so one that is itself larger than the heap is refused with its size.

**Test.** `LongQuotedFieldTest` counts the scanned bytes. `ParquetPageSplitterTest` compares the copy of each resource and sample
with its original. `ParquetPageSizeTest` has the large pages, the refusal and the expected failure.
`LargeValueBuildTest` builds in a small heap.

# Spark changed the strings of uncompressed Parquet files of version 2

**Found by.** The developer of the checksum fix, whose test's undamaged file failed.

**Symptom.** On Spark 4.3.0, the row `a`, `stored-value` was read as an empty key and `stored-v`, without an error. Snappy files
were right.

**Cause.** Spark's `VectorizedDeltaByteArrayReader` ignores the array offset of its buffer, which is not 0 for an uncompressed
page.

**Fix.** The vectorized reader is off if any file has the encoding `DELTA_BYTE_ARRAY`. The codec is no criterion, because a page
of version 2 can be uncompressed under any codec.

**Cost.** Such input uses Spark's slower reader. It was not timed. The builder cannot see the files behind a DataFrame.

**Test.** `SparkFileChecksTest.readsUncompressedDeltaEncodedStrings`.

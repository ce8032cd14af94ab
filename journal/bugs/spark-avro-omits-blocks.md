# Spark 3.5 omitted the rows of truncated or empty Avro blocks

**Found by.** A model testing the builders (`edge-2`).

**Symptom.** A truncated file built without its last block, and a valid file without the rows after an empty block.

**Cause.** That release's Avro reader reports the end of the input in both cases.

**Fix.** `AvroSummary` walks the block headers and refuses a file that does not end at a sync marker. If a file has an empty
block, Spark's row count must equal the headers' sum. This needs no list of affected releases.

**Cost.** One more read of each Avro file, without decompression. It was not timed.

**Test.** `SparkFileChecksTest.refusesTruncatedAvroBlock` and `comparesRowCountOnlyAfterEmptyAvroBlock`. The report's script
passes on Spark 3.5.10.

# Spark 3.5 ignored the checksums of Parquet's version 2 pages

**Found by.** A model testing the builders (`edge-5`).

**Symptom.** A page with one changed byte went live.

**Cause.** That release's Parquet library verifies only version 1 pages and dictionary pages.

**Fix.** `ParquetChecksums` verifies them on every release, in the task that reads the footer.

**Cost.** One more read of a file with such checksums, and of one page header or dictionary of any other file. It was not timed.

**Test.** `SparkFileChecksTest.verifiesVersion2PagesBeforeSparkReadsThem`. The report's script passes on Spark 3.5.10.

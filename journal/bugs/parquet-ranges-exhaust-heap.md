# Reading many large Parquet columns exhausted the heap

**Found by.** A model testing the builders (`builders4-8`).

**Symptom.** A DuckDB file of 12 columns with pages of 40 MB ran out of memory with `-Xmx512m`, while its copy with small pages was read.

**Cause.** Hardwood reads each column in ranges of 16 MiB, holds those of all columns at once, and does not count them in its limit.

**Fix.** If one range of each selected column would exceed a quarter of that limit, the decoder selects smaller ranges for that file.

**Cost.** More and smaller requests for such a file. Other files are read as before.

**Test.** `ParquetPageSplitterTest.readsLargeRowGroupInRangesThatFitTheHeap`.

# A counted series that lacked a part was built

**Found by.** A model testing the builders (`builders11-8`).

**Symptom.** Two files named `-of-00003` were built in a `name=value` directory, or beside a `_SUCCESS`.

**Cause.** The exemptions for writers that omit empty parts also applied to names that state the number of parts.

**Fix.** Such a series must be whole, unless its names have one of Beam's windows. The count may have another zero-padded width.

**Not detected.** A name with a different hash after the count forms no series. An RDD's gap in a `name=value` directory looks like the tasks that had no rows for it.

**Cost.** To build without a part, the files must be named as inputs.

**Test.** `WholeExportTest.refusesGapInCountedSeriesDespiteMarker`, which replaces the case of `gapInPartNumbersNeedsMarker` that accepted three of four parts, and `markerExcusesOmittedPartsOfWindow`. `refusesGapInRddOutputInPartitionDirectory` and `refusesGapInCountedSeriesWithHashes` are expected to fail.

# Spark refuses some line endings and dates that it would read correctly

**Found by.** A model testing the fix of a related bug (`builders12-7` and `builders12-9`).

**Symptom.** With `inferSchema=true`, a CR LF file with an LF in its header is refused. So is an old date in an unmarked file beside one of Hive's.

**Cause.** The checks of line endings do not know the selected columns or their types, and one rebase mode applies to all files.

**Fix.** Open, and no fix was tried. Without these checks, Spark stores a CR or a wrong date, which is worse.

**Cost.** Such inputs need `flipstore build` or other options.

**Test.** `SparkDialectTest.readsHeaderWithQuotedLineFeedAboveOtherLineEndings` and `SparkFileChecksTest.readsOldDatesOfBothCalendars` are expected to fail.

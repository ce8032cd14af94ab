# `enforceSchema=true` skipped the first line instead of the header

**Found by.** A model reviewing the builders' fixes, by reading.

**Symptom.** On Spark, a blank line before the header, or a line break inside it, failed the build. After two blank lines nothing
recognized the header, and it was read as a row.

**Cause.** The option was converted to `--skip-lines 1`, but Spark skips the first record.

**Fix.** `CsvDecoder` reads the header and discards it (`CsvSettings.replacesHeader`). A header of only delimiters is no record
for that reader, so one line is still skipped for it. No cost is expected.

**Test.** `SparkDialectTest.enforcedSchemaSkipsHeaderAfterBlankLines` and `enforcedSchemaKeepsFirstRowBelowUnnamedHeader`.

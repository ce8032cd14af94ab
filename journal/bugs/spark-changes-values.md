# Spark changed keys, numbers and empty fields, and filled a missing column

**Found by.** A model testing the builders (`ingest-8`), one following up (`followup-3`), and one testing the connectors
(`connectors-6`).

**Symptom.** `id=02134` became `2134`, `42` became `42.0`, keys ended with CR, an empty field became null, and nested objects
gained other rows' members. A Parquet file without the value column gave empty values, and an empty one was skipped.

**Cause.** Spark infers one type for each column and directory, merges schemas, and omits empty files.

**Fix.** Text goes through Flipstore's readers. For Parquet, ORC and Avro, a task reads each file's schema, which gets the checks
of `ColumnSelection`. A directory column is a string unless it is an integer by Flipstore's rule, or a date. Its percent escapes
are decoded as UTF-8.

**Cost.** One more read of each footer. Tables that Spark built from text change form once, as the upgrade steps say.

**Test.** `BuilderParityTest`: `long_directory`, `numbers`, `line_endings`, `empty_fields`, `typed`, `missing_column` and
`empty_part`.

# Spark merged or refused percent-encoded directory names

**Found by.** A model reviewing the builders' fixes, by reading.

**Symptom.** Below `value=%FC/` and `value=ü/`, Spark gave both files the value `%FC`. A column directory such as
`gr%C3%B6%C3%9Fe=1/`, with UTF-8 escapes in its name, failed with "column 'größe' is missing".

**Cause.** Spark decodes each escape as one character. The builder corrected values by a map from Spark's text, which two
directories can share, and did not correct names.

**Fix.** An affected column takes its value from the path of each row's file, and gets its decoded name. CSV and JSON with
Flipstore's readers were right.

**Cost.** The path is parsed for each row of such a column. It was not timed.

**Test.** `SparkDialectTest.decodesEachDirectoryValue` and `decodesDirectoryColumnNames`.

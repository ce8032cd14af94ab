# Spark replaced a column's values with the text of a directory

**Found by.** A model testing the builders' fixes (`builders-1`).

**Symptom.** Parquet files below `ts=2027-01-08/` had exact timestamps in a column `ts`. Spark stored midnight for each.

**Cause.** Spark's partition discovery takes such a column from the path. The builder corrected only its type.

**Fix.** If the files have a directory's column, Spark reads them without partition discovery, and the other directory columns
are parsed from each row's file path. This also covers ORC, Avro, and text that Spark's own parser reads.

**Cost.** The column moves to its position in the files. Parquet, ORC and Avro inputs in which only some files have it are
refused. Spark's parser infers the schema of text below `name=value` directories once more. The time was not measured.

**Test.** `SparkInputTest.fileColumnOverridesDirectory`, `refusesDirectoryColumnThatOnlySomeFilesHave`, and the case `shadowed` of
`BuilderParityTest`.

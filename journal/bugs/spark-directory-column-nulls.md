# Spark confused a file's null with a directory's value

**Found by.** A model testing the builders (`edge-4`).

**Symptom.** With Spark's JSON parser, `"country":null` below `country=us/` became `us`. With the Parquet inputs `day=1 day=2`, a
file without the column `day` got null.

**Cause.** The builder filled every JSON null from the directory, and looked for shared columns only below an input.

**Fix.** A null stays null. A JSON or XML file that has only nulls in such a column is refused, because Spark cannot tell it from
one without the column. So is a file that lacks a requested column of its input's path.

**Cost.** One more pass over JSON or XML that shares a column with its directories. It was not timed.

**Test.** `SparkFileChecksTest.jsonNullIsNotReplacedByDirectoryText` and `refusesColumnOfInputPathThatOnlySomeFilesHave`.

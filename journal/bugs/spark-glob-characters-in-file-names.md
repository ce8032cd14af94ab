# Spark failed on a file named `venue_[0].csv`

**Found by.** A model fixing the builders.

**Symptom.** With an option such as `comment` or `header=false`, or with JSON's `multiLine`, the build failed with "Input Pattern ... matches 0 files".

**Cause.** With `multiLine`, Spark's schema inference passes the listed paths to Hadoop's `FileInputFormat`, which expands them as globs.

**Fix and cost.** If a path has a glob character, `MultiLineSchema` calls the same inference with escaped paths, and gives the reader its result.
It calls an internal class of Spark, but only for such paths.

**Test.** `SparkDialectTest.readsFileWithGlobCharactersInItsPath`.

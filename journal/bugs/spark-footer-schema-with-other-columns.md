# Spark's schema in a footer added a column, or could not be parsed

**Found by.** A model testing the fix of a related bug (`builders12-6` and `builders12-9`).

**Symptom.** A column that pyarrow had dropped was stored as null, and members were in the old order. A schema with an unknown type failed the build.

**Cause.** Only the file's own columns were compared, and a parse error was not caught.

**Fix.** A selected column that only the copy has is refused, the file's own order applies, and a copy that cannot be parsed is ignored, as Spark does.

**Cost.** Such a column is refused even if other files have it.

**Test.** `SparkFileChecksTest.refusesColumnThatOnlyTheSparkSchemaHas` and `ignoresSparkSchemaWithUnknownType`. The order has no test of its own.

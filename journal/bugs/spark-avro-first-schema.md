# Spark converted Avro files to one file's schema

**Found by.** A model testing the builders (`edge-1`).

**Symptom.** A member that a later file added to a record was dropped, 1.2345 became 1.23, and an integer became a timestamp.

**Cause.** Spark's Avro source takes one file's schema, and the builder compared only the names of columns.

**Fix.** `AvroSummary` compares each stored column's type between the files, except for nullability, type names and integer
widths. A user's `avroSchema` turns this off.

**Cost.** Files whose records gained a member are refused on Spark; `flipstore build` reads them.

**Test.** `SparkFileChecksTest.refusesAvroColumnWithTwoTypes` and `acceptsAvroTypesWithSameValues`. The test class path has no
Avro source, so only the report's script covers the call from a build.

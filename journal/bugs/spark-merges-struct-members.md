# Spark gave a Parquet struct the members of other files

**Found by.** A model testing the clients and connectors, as a lead.

**Symptom.** With `{a}` in one file and `{b, a}` in another, Spark stored `{"a":1,"b":null}` and `{"a":4,"b":3}`. `flipstore build` stores
`{"a":1}` and `{"b":3,"a":4}`.

**Cause.** Spark reads all files with their merged schema.

**Fix.** If the files define a stored column differently, each row gets the index of its file's schema (`FileSchemas`), and `ValueReader` emits
that schema's members. A refusal would have been shorter, but adding a member is an ordinary change.

**Cost.** For such input, one small job for each distinct schema and one lookup of the file's path for each row. It was not timed.

**Test.** `SparkFileChecksTest.structHasTheMembersOfItsOwnFile`.

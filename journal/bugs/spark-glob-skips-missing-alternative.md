# A glob on Spark skipped a missing path, or replaced an existing one

**Found by.** A model testing the builders (`builders11-9`).

**Symptom.** `day={1,2,3}` was built without `day=3`, and `export[1]` read `export1`. The order of JSON members followed another file than the first input.

**Cause.** Hadoop takes every input for a glob, of which any part may match nothing. Spark merges schemas in the order of the sorted paths.

**Fix.** An existing name is escaped. Each alternative of braces must exist, unless it has a wildcard. The first file orders the default columns.

**Cost.** One more request for each glob and each alternative.

**Test.** `SparkFileChecksTest.refusesMissingAlternativeOfGlob`, `existingNameIsNotGlob` and `firstInputDecidesOrderOfMembers`.

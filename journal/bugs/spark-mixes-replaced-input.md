# Spark mixed two exports if the input was replaced

**Found by.** A model testing the connectors (`connectors-4`).

**Symptom.** After a switch during the last pass, two files had the old values and four the new.

**Cause.** Only the keys of the two evaluations were compared.

**Fix.** The input is listed again before the manifest is written, and paths, sizes and times must be equal.

**Test.** `SparkInputTest.reportsFileThatChangedAfterTheListing`.

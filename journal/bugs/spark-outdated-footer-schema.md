# Spark read Parquet columns with an outdated type

**Found by.** A model testing the builders (`builders11-4`).

**Symptom.** After pyarrow had changed a file that Spark wrote, 40000 was stored as -25536, and a struct lost a member.

**Cause.** Spark prefers its own copy of the schema in the footer, which pyarrow keeps unchanged.

**Fix.** `FooterSchema` compares the two schemas if the writer is not parquet-mr, and a selected column that differs is refused. The check of INT96 nanoseconds no longer skips such files.

**Cost.** Such a file must be written without that metadata. A program that uses parquet-mr and keeps an outdated copy is not detected.

**Test.** `SparkFileChecksTest.refusesSelectedColumnWithOutdatedSparkSchema`.

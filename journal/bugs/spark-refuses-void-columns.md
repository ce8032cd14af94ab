# The Spark builder refused a column of nulls

**Found by** a model testing the Spark builder.

**How it showed.** A table with `NULL AS name` failed with "Unsupported column type void", which named no column. `flipstore build` stores null for such a Parquet column.

**Fix.** The type has a reader, which is never called, because all its values are null.

**Tests.** `SparkInputTest.columnOfTypeVoidIsNull`.

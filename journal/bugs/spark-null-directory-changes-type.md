# On Spark, a `name=NULL` directory made an integer column a string

**Found by.** A model testing the builders (`builders11-3`).

**Symptom.** With `nullValue=NULL`, `year=2027` was stored as `"2027"` if another directory was `year=NULL`.

**Cause.** The type was chosen before the text `NULL` became null. A percent escape had the same effect.

**Fix.** The column is cast after both conversions, by the rule of `flipstore build`. `nullValue=NULL` also applies to directories with Spark's file names.

**Cost.** Such a column changes its type once, unless the live version has it as a string.

**Test.** `SparkDialectTest.nullDirectoryKeepsIntegerType`.

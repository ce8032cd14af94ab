# With `lineSep`, Spark omits the row after a comment and stores the CR

**Found by.** A model testing the fix of a related bug (`builders12-8`).

**Symptom.** With `lineSep` and Spark's parser, a comment with another line ending includes the next row, and `lineSep=\n` keeps each CR of a CR LF file.

**Cause.** The checks of line endings apply only if the parser detects the line ending.

**Fix.** Open, and no fix was tried.

**Cost.** None.

**Test.** `SparkDialectTest.refusesCommentThatWouldIncludeARowWithLineSeparator` is expected to fail.

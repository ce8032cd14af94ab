# With `lineSep`, Spark omits the row after a comment and stores the CR

**Found by.** A model testing the fix of a related bug (`builders12-8`).

**Symptom.** With `lineSep` and Spark's parser, a comment with another line ending includes the next row, and `lineSep=\n` keeps each CR of a CR LF file.

**Cause.** The checks of line endings apply only if the parser detects the line ending.

**Fix.** The check for a stored CR also applies if `lineSep` is LF, and the check of comments if it is CR LF or CR. With `multiLine=false` and a `mode` other than `FAILFAST`, no line is checked, so that case is open.

**Cost.** One more pass with `comment` and such a `lineSep`. With a `lineSep` of LF, a last value that ends with a CR must be quoted.

**Test.** `SparkDialectTest.refusesCommentThatWouldIncludeARowWithLineSeparator`, `refusesCommentThatWouldIncludeARowWithoutMultiLine` and `refusesCarriageReturnThatLineSeparatorOmits`. `refusesCommentThatWouldIncludeARowInPermissiveMode` is expected to fail.

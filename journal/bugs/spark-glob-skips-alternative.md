# A glob on Spark skipped a missing alternative

**Symptom.** `*/day={1,2}` built a table without day 2 if that directory was missing, and `*/export[1]` read `export1`.

**Cause.** Only the first pair of braces was checked, with an existence test that could not follow a wildcard.

**Fix.** `Globs` substitutes each alternative of each pair, and requires a match of the path up to the end of that name. It does not require
every combination, so `{2026,2027}/{12,01}` still works. Nested braces are refused, and so are brackets or braces that also match as literal text.

**Cost.** `*.{csv,tsv}` is refused if no file ends in `.tsv`. Each alternative costs one listing.

**Test.** `SparkFileChecksTest.refusesMissingAlternativeAfterWildcard` and `refusesBracketsAfterWildcardThatAreAlsoAName`.

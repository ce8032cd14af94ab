# A glob with a wildcard still skips a missing alternative

**Found by.** A model testing the fix of a related bug (`builders12-2`).

**Symptom.** `day={1,2,3}/*.csv` is built without day 3, and `export[1]/*.csv` reads `export1`. `{2026,2027}/{12,01}` was refused.

**Cause.** Only expansions without wildcards are tested, and every combination had to exist.

**Fix.** Only the first pair of braces is expanded, so the last glob builds again. The directories of each expansion must exist up to its next glob character. An existing parent with glob characters is escaped.

**Open.** Nested braces, braces or brackets after a wildcard or other braces, and braces in a name with a wildcard are not checked. Requiring a match for every alternative would refuse `*.{csv,tsv}`.

**Cost.** One request for each alternative, and for each parent with a glob character. A glob that lists a directory that does not exist yet is refused.

**Test.** `SparkFileChecksTest.acceptsMissingCombinationOfAlternatives`, `refusesMissingAlternativeBeforeWildcard`, `existingDirectoryBeforeWildcardIsNotGlob` and `checksAlternativesBelowExistingDirectoryWithGlobCharacters`. `refusesMissingAlternativeAfterWildcard` is expected to fail.

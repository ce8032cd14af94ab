# A glob with a wildcard still skips a missing alternative

**Found by.** A model testing the fix of a related bug (`builders12-2`).

**Symptom.** `day={1,2,3}/*.csv` is built without day 3, and `export[1]/*.csv` reads `export1`. `{2026,2027}/{12,01}` was refused.

**Cause.** Only expansions without wildcards are tested, and every combination had to exist.

**Fix.** Only a single pair of braces is checked, so the last glob builds again. The other cases are open, and no fix was tried.

**Cost.** None known.

**Test.** `SparkFileChecksTest.acceptsMissingCombinationOfAlternatives`. `refusesMissingAlternativeBeforeWildcard` and `existingDirectoryBeforeWildcardIsNotGlob` are expected to fail.

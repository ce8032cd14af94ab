# On Spark, a glob skipped the checks for missing and stale parts

**Found by.** A model testing the builders' fixes (`builders-2`).

**Symptom.** `gap/part-*` built without part 1, and `stale/data_*` with a day-old part. Both directories were refused.

**Cause.** `SparkListing` checked each matched file alone, so no series was seen.

**Fix.** Matched files are checked by directory. Gaps come from the whole listing, so a deliberate subset still builds. Only
matched files can be stale. The cost is one more listing of each such directory, before and after the build.

**Test.** `SparkInputTest.globRefusesGapButAcceptsSubset` and `globRefusesStalePartThatItMatches`.

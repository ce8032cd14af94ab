# A glob on Spark skipped Redshift's manifest and the signs of an unfinished job

**Found by.** A model testing the builders (`edge-3`).

**Symptom.** `*.csv` built although the manifest listed a missing part, or `data_1.csv._COPYING_` existed. `*` built beside
`_temporary`.

**Cause.** The checks of a glob's directory covered only part numbers and Databricks transactions.

**Fix.** They now include uncommitted output, an unfinished copy that the glob would match, and each manifest that lists a matched
file. A glob may still select a subset. For manifests above the matched files, see
[spark-glob-reads-manifest.md](spark-glob-reads-manifest.md).

**Cost.** A read of each manifest in the directory.

**Test.** `SparkFileChecksTest`: `globNeedsEveryFileOfItsManifest`, `globRefusesUncommittedJob` and
`globRefusesOnlyUnfinishedCopyThatItWouldMatch`.

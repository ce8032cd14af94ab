# An `s3://` part prefix skipped the checks of uncommitted output

**Found by.** A model testing the builders (`builders4-4`).

**Symptom.** With an input such as `export/part-`, an uncommitted or overwritten Databricks export, parts beside `_temporary`, and parts whose manifest lists
a missing file went live. The directory as the input was refused.

**Cause.** The checks got only the matching objects and `_SUCCESS`.

**Fix and cost.** `InputLister` also lists the objects directly in that directory, and checks the parts against them as a glob on Spark does. That is two more
listings, which are skipped if access is denied.

**Test.** `WholeExportTest`: `partPrefixNeedsCommittedOutput` and `partPrefixNeedsEveryFileOfItsManifest`.

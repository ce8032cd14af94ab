# A glob that the shell expanded stored a manifest as rows, or ignored it

**Found by.** A model testing the builders (`builders4-5`).

**Symptom.** With an unquoted `venue_*`, the lines of `venue_manifest` became keys. With `export/day=*`, a file that `export/manifest` lists could be missing.

**Cause.** Both builders looked for manifests only inside a directory input, and Spark also beside a glob that it expanded itself.

**Fix.** A manifest among the named files is checked against all input files below it, and is not read as data. Nor are Athena's metadata files. A `name=value`
input must have the files that a manifest above it lists for that directory.

**Undetectable.** If a whole `day=2` is missing, the shell passes only `day=1`, exactly as a user who selects that day does.

**Cost.** One more listing of each directory above a `name=value` input, which is skipped if access is denied.

**Test.** `namedManifestIsNotData` and `partitionNeedsItsFilesOfTheManifestAboveIt`, in `WholeExportTest` and in `SparkFileChecksTest`.

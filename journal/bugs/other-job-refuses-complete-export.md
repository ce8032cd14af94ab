# Another job's files caused the refusal of a complete export

**Found by.** A model testing the builders (`builders5-4`).

**Symptom.** A part prefix was refused for another job's temporary directory, and a `name=value` input for the manifest of a deleted export. Release 0.3.0 built both.

**Cause.** The new checks of an input's siblings and ancestors applied to every temporary directory and every manifest.

**Fix.** A temporary directory is ignored if a manifest lists the selected parts, or if they are a whole counted series. This applies to Spark's globs too. A manifest that lists none of a directory's files is ignored if another one lists some.

**Cost.** A Beam rerun with the same part count that fails while it renames its parts is detected only by [their ages](counted-series-mixes-two-runs.md). Parts without a manifest or a count are still refused beside another job's temporary directory.

**Test.** `WholeExportTest.completePartPrefixIgnoresUncommittedOutputOfAnotherJob` and `partitionIgnoresManifestOfDeletedExportIfAnotherListsItsFiles`.

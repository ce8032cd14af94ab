# A glob on Spark stored a manifest as rows, and skipped that of a partitioned export

**Found by.** A model testing the builders' fixes (`builders2-2`).

**Symptom.** `venue_*` stored the lines of `venue_manifest` as keys. `export/day=*` built although `export/manifest` listed a missing file.

**Cause.** Metadata files were omitted only below a matched directory, and only the manifests beside matched files were read.

**Fix.** A glob omits the manifests and Athena's metadata files that it matches, and Spark's reader gets the other matches. The
manifests in the parent of each enclosing `name=value` directory are checked too, if they list a selected file.

**Cost.** One more listing of each such parent, and a recursive one if it has a manifest. Not timed.

**Test.** `SparkFileChecksTest`: `globOmitsMetadataFile` and `globNeedsEveryFileOfPartitionedExport`.

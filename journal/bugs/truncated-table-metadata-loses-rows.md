# Truncated metadata of a Delta Lake or Iceberg table was read without an error

**Found by** a model testing the inputs.

**How it showed.** An Iceberg table whose manifest list lacked its last 30 bytes, as after an interrupted copy, built with 0 of 300 rows. A longer list would lose only its last
manifests, and with them rows or deletes. An empty Delta commit, or one without its last lines, gave the rows of another version under the new number.
A copied Iceberg table that was named as `./v1.metadata.json` was read from the original's directory.

**Cause.** Avro's reader takes the end of a file inside a block for the end of the data, and nothing records a manifest list's size. A Delta commit has no end marker.

**Fix.** A manifest list must end with a whole block. A Delta commit must not be empty, and the file count must equal that of the version's `.crc` file if there is one.
A commit that is cut at a line's end still passes if it has no such file, or the count is unchanged. Iceberg's snapshot summary has totals too, but they are optional and no reader depends on them.

**Tests.** `LakehouseInputsTest.truncatedManifestListFailsTheRead`, `emptyDeltaCommitFailsTheRead`, `deltaCommitWithoutItsLastLineFailsTheRead`, `copiedTableIsFoundThroughDotSegments`.

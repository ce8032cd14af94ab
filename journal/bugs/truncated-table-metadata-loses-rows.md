# Truncated metadata of a Delta Lake or Iceberg table was read without an error

**Found by** a model testing the inputs.

**How it showed.** An Iceberg table whose manifest list lacked its last 30 bytes, as after an interrupted copy, built with 0 of 300 rows. A longer list would lose only its last
manifests, and with them rows or deletes. An empty Delta commit, or one without its last lines, gave the rows of another version under the new number.
A copied Iceberg table that was named as `./v1.metadata.json` was read from the original's directory.

**Cause.** Avro's reader takes the end of a file inside a block for the end of the data, and nothing records a manifest list's size. A Delta commit has no end marker.

**Fix.** A manifest list must end with a whole block. Iceberg's snapshot summary has totals too, but they are optional and no reader depends on them.

For Delta Lake, the first fix refused an empty commit and compared the file count with the version's `.crc` file. That missed tables without one, and a lost pair of `add` and `remove` actions. `LogChecker` now uses four facts:

| Fact | Check |
|---|---|
| The protocol allows each path once in a snapshot | A new deletion vector without its `remove` action fails |
| The newest version checksum since the checkpoint | File count, bytes and deleted rows at its version |
| Hadoop's `.NAME.crc` | Every byte of a commit or JSON checkpoint |
| `commitInfo.operationMetrics`, without Hadoop's file | Lower bounds for the `add` and `remove` actions |

**A wrong guess.** `numFiles` is no lower bound by itself: Spark counts a file without rows, and writes no action for it. 13 valid commits among the test tables of Delta Lake and delta-rs have fewer actions, so `numFiles` counts only if `numOutputRows` is missed too.
The protocol does not define the metrics, so a commit under a matching version checksum fails only if it lacks both kinds of action.

**Measured.** Spark 4.1.1 wrote 64 commits of inserts, updates, deletes, merges and replacements, with and without deletion vectors and change data. All 1,488 truncations that lose a file action of a commit that is read were refused: with both kinds of checksum file, with only the version's, and with none. Of 1,347 reads of the two projects' test tables that had succeeded, three now fail, all for one commit whose timestamp was edited after Hadoop's checksum.

**What cannot be decided.** The remaining lines are a valid commit if no checksum file covers it and its metrics do not count the lost lines: the writer records no metrics, it writes `commitInfo` last, or only a `metaData` or `protocol` action is lost.
A JSON checkpoint is covered only by the two kinds of checksum file; the optional sizes in `_last_checkpoint` are not read.

**Tests.** `LakehouseInputsTest.truncatedManifestListFailsTheRead`, `emptyDeltaCommitFailsTheRead`, `deltaCommitWithoutItsLastLineFailsTheRead`, `deltaCommitThatLacksAnyNumberOfFileActionsFailsTheRead`, the tests named `truncatedDeltaCommit…`, `deltaMetricsMayCountAFileWithoutRows`, `copiedTableIsFoundThroughDotSegments`.

# A committed export with `part-WORKER-of-COUNT` names in partitions was refused

**Found by.** A model testing the fix of a related bug (`builders12-5`).

**Symptom.** A partition to which only some workers had written was refused despite `_SUCCESS`. No release had this bug.

**Cause.** The rule that [a counted series is whole](counted-series-lacks-part.md) also applied to directories below the input.

**Fix.** In a `name=value` directory below the input, a later `_SUCCESS` excuses the gap.

**Cost.** A part that is lost from such a directory after the marker was written is not detected.

**Test.** `WholeExportTest.countedSeriesInPartitionBelowInputNeedsAllPartsOrMarker`.

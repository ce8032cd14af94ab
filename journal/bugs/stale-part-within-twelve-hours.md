# A stale part of the previous 6-hour rebuild was served

**Found by.** A model testing the builders' fixes (`builders2-1`).

**Symptom.** After `cp -a` of a Hadoop export over a larger one of six hours earlier, `push` served a key that only the old export had.

**Cause.** The fix for [slow first tasks](slow-first-task-refused.md) raised the age of a stale part from 1 to 12 hours for Beam's
names, and for Hadoop's if `_SUCCESS` was newest. A copy that preserves times keeps the marker newest.

**Fix.** The limit is one hour for all names again. Hadoop's marker is empty, so it cannot separate the two cases. Beam's count
excludes a larger export, but not an interrupted overwrite with the same count.

**Cost.** A complete export whose first parts end over an hour after all others is refused again. The message names the remedies.

**Test.** `WholeExportTest.refusesPartOfPreviousRebuildDespiteLaterMarker`. `acceptsSlowFirstTasksOfCommittedHadoopJob` and
`acceptsSlowFirstPartOfCountedSeries` are now expected failures, and their assertions of a refusal moved to the new test.

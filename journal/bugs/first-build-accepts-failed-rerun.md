# A first build accepted the output of a failed rerun

**Found by** a model restoring the first-build cases of `WholeExportTest`, which had been changed to record an earlier build.

**How it showed.** `part-00001` and `_SUCCESS` were a day old, and `part-00000` and `part-00002` new. Release 0.4.0 refused that directory, and the next code built it unless a build had read the old parts.

**Cause.** The check of parts against `_SUCCESS` was deleted as redundant. The record of input files replaces it only from the second build on, and the remaining rule from times needs the highest parts to be the old ones.

**Fix.** The check is back, for the names of Hadoop only, so it needs no exemption for hourly files. Dropping the marker from the rule would refuse every job whose middle part ends an hour after the others.

**Test.** `WholeExportTest.firstBuildRefusesPartlyOverwrittenExportUntilMarkerIsUpdated`.

# Whole series of different days were refused beside another run's temporary directory

**Found by.** A model testing the fix of a related bug (`builders12-3`).

**Symptom.** Two complete daily series were refused. No release had this bug.

**Cause.** The ages of all selected parts were compared, whatever their series.

**Fix.** Each series is judged alone.

**Cost.** None known.

**Test.** `WholeExportTest.wholeSeriesOfDifferentDaysExcuseUncommittedOutput`.

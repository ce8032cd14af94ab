# A prefix or glob built a mix of two Beam runs

**Found by.** A model testing the builders (`builders11-7`).

**Symptom.** Beside the temporary directory of a failed rerun, old and new parts of one series were built together.

**Cause.** A whole counted series excused a temporary directory, but a rerun with the same count always leaves a whole series.

**Fix.** The exemption applies only if all selected parts were written within an hour.

**Cost.** A slower complete export is refused beside another job's temporary directory. Runs less than an hour apart are not told apart.

**Test.** `WholeExportTest.countedPartsOfTwoRunsDoNotExcuseUncommittedOutput`. `refusesCountedPartsOfTwoRunsWithinAnHour` is expected to fail.

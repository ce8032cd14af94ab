# A job whose first task was slow was refused as stale

**Found by.** A model testing the builders' fixes (`builders-3`).

**Symptom.** Spark's task 0 finished 75 minutes after the others. Both builders refused the committed output and advised deleting
the other parts. Release 0.3.0 built it.

**Cause.** The check for stale parts compared modification times even in a series whose names have one job's UUID.

**Fix.** Such a series is exempt. Other series are stale only if no numbered file of the directory was written for an hour
between the old and the new parts, so a slow writer among active ones passes. No cost was measured.

**Undetectable.** Without a job id, a first task that ends over an hour after all others leaves the same names and times as a
smaller export copied over a larger one. That input is still refused.

**Test.** `WholeExportTest.acceptsSlowFirstTaskOfOneJob` and `acceptsSlowWriterOfContinuousExport`.

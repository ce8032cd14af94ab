# A job whose first task was slow was refused as stale

**Found by.** A model testing the builders' fixes (`builders-3`).

**Symptom.** Spark's task 0 finished 75 minutes after the others. Both builders refused the committed output and advised deleting
the other parts. Release 0.3.0 built it.

**Cause.** The check for stale parts compared modification times even in a series whose names have one job's UUID.

**Fix.** Such a series is exempt. Other series are stale only if no numbered file of the directory was written for an hour
between the old and the new parts, so a slow writer among active ones passes. No cost was measured.

A later review found that other writers' complete exports were still refused. Their own records now count. A Redshift manifest
that follows the parts and lists them exempts them. A limit of 12 hours for Beam's names, and for Hadoop's with a `_SUCCESS`, was
[undone](stale-part-within-twelve-hours.md).

**Open.** Take `data_0.csv` of now and `data_1.csv` of two hours ago, with distinct keys. A slow first writer leaves exactly these
names, bytes and times, and so does an export of one part over one of two parts (`ingest-K2`). No rule can accept one and refuse
the other. Accepting both would bring deleted keys back, which is worse than a refusal that naming the files avoids.

**Test.** `WholeExportTest`: `acceptsSlowFirstTaskOfOneJob`, `acceptsSlowWriterOfContinuousExport`,
`manifestDecidesWhetherOlderPartsAreStale` and `refusesHadoopExportThatWasCopiedOverLargerOne`. The expected failures are
`acceptsSlowFirstWriterWithoutCommitRecord`, `acceptsSlowFirstTasksOfCommittedHadoopJob` and `acceptsSlowFirstPartOfCountedSeries`.

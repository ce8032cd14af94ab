# Exports with a missing or a day-old part still went live

**Found by.** A model testing the builders' fixes (`builders-4`).

**Symptom.** Five inputs built: Spark's parts 0 and 2 beside a day-old `_SUCCESS`, `part-r-` files without part 0, a day-old part
between two new ones, and a day-old last part of Snowflake or Redshift.

**Cause.** `PartNumberChecks` took a marker of any age for a copy's, let every Hadoop name count from 1, looked only for stale
highest parts, and formed a series only from a name's first number.

**Fix.** A copy's marker is at most an hour older than its first part. MapReduce counts from 0. A part that the marker commits is
refused if a lower part is uncommitted and all uncommitted parts are over an hour newer than the marker. Each part number of
Snowflake, Redshift and BigQuery forms a series. Other numbers do not, because they may be hours or dates.

**Cost.** Correcting one part by hand now needs a `touch` of `_SUCCESS`.

**Undetectable.** Take yesterday's parts 0 and 1, yesterday's `_SUCCESS` and today's part 2. A rerun that replaced only part 2
before it failed leaves these files. So does an append of part 2, which is complete. The builder gets the same names, bytes and
times, so no rule can refuse only the first.

**Changed test.** This fix changed the case `copy` of `acceptsOrdinaryGapsAndTimes`, and a model that had not written the change
reviewed it. The earlier case accepted Spark's parts 0 and 5 with a marker a day older than both. That is the reported bug, so the
test was wrong, and `refusesGapInSparkPartsLongAfterMarker` now requires the refusal. The new case still requires that a gap is
accepted with a marker older than every part, and the other six cases are unchanged. It is as strict.

**Test.** `WholeExportTest`: `refusesGapInSparkPartsLongAfterMarker`, `refusesMapReduceOutputWithoutFirstPart`,
`refusesPartlyOverwrittenExportUntilMarkerIsUpdated` and `refusesStalePartOfWarehouseExport`.
The expected failure of the undetectable case is `refusesFailedRerunThatReplacedOnlyItsLastPart`.

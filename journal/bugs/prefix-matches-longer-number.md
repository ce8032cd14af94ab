# A missing `s3://` input was replaced by a file with a longer number

**Found by.** A model reviewing the builders' fixes, by reading.

**Symptom.** The prefix `run1` read `run1000.csv`, `day20270108` read the snapshots `day202701080000.csv` and
`day202701081200.csv`, and `run10` read Redshift's export of `run1`.

**Cause.** `PartPrefix` took any three digits after the prefix for a whole part number, and any digits before `_part_` for a slice.

**Fix.** Digits that directly follow the prefix's digits continue its number. The exceptions are BigQuery's twelve digits,
Redshift's whole slice number, and Redshift's three digits after a date.

**Cost.** Redshift with `PARALLEL OFF` also writes `run1000` for the prefix `run1`. No name can tell the two apart, so that
prefix is refused, and the message asks for the files' names.

**Test.** `WholeExportTest.similarNamesDoNotReplaceMissingInput` and `prefixSelectsPartsOfOneExport`.

# An archived file replaced a missing `s3://` input

**Found by.** A model testing the builders (`ingest-12`).

**Symptom.** `s3://bucket/export/cookies` did not exist, and `cookies_2025-03-01.csv` went live.

**Cause.** Any digit after the prefix counted as a part number.

**Fix.** `PartPrefix` requires one form for all matching names, and Redshift's form or numbers from 0. A prefix that ends inside a
short number is extended backward, so `run1` does not match `run10`. Requiring `*` would have broken the documented use.

**Test.** `WholeExportTest.similarNamesDoNotReplaceMissingInput` and `prefixSelectsPartsOfOneExport`.

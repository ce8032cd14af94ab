# The checks above an input listed unrelated objects

**Symptom.** A two-row `s3://` input beside a million objects took over 1,000 requests, and exhausted a heap of 256 MB. A file `snapshot/snapshot-000000000000` made its
neighbours a Paimon table, and an input bucket in another region answered 301.

**Cause.** Each ancestor was listed in full, and `snapshot/` and `metadata/` recursively. One file name counted as proof of Paimon.

**Fix.** A directory outside the input is listed once, for 1,000 entries. If it has more, each marker's prefix is listed too, about 17 requests. Probing only the prefixes would cost
that for every ancestor. Hadoop cannot list by prefix, so on Spark a large directory is probed for the markers that have fixed names. Paimon also needs `schema/schema-N`.
The SDK's cross-region access follows the redirect; this was tested against a mock, not against Amazon's endpoints.
Beside a million objects in a mock, the build now sends 5 LIST requests if they are below `snapshot/`, and 19 if they are in the input's directory. Both take about 2 s with that heap.

**Test.** `InputListerTest.listingIsBoundedAndFindsMarkersAmongManyUnrelatedObjects` and `snapshotFileWithoutSchemaIsNoPaimonTable`, and `S3FaultTest.followsRedirectToTheRegionOfTheBucket`.

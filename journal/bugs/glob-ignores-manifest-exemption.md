# A glob on Spark refused older parts that a later manifest lists

**Found by.** A model testing the builders (`builders4-6`).

**Symptom.** A complete Redshift export whose first slice ended two hours late built as a directory, but was refused as `venue_*`.

**Cause.** The check of a glob's part numbers ran before the manifests were read, and got no manifest's time.

**Fix and cost.** It now runs afterwards, with the manifests that list the matched files. This costs nothing.

**Test.** `SparkFileChecksTest.globAcceptsOlderPartsOfLaterManifest`.

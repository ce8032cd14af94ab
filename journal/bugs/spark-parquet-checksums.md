# Spark ignored Parquet page checksums

**Found by.** A model testing the connectors (`connectors-3`).

**Symptom.** With one flipped bit, a key returned the value of another.

**Cause.** parquet-java verifies them only on request.

**Fix.** `parquet.page.verify-checksum.enabled` is a default option. `ignoreCorruptFiles` and `ignoreMissingFiles` are off,
whatever the cluster's defaults.

**Test.** `BuilderParityTest`: `damaged_page`.

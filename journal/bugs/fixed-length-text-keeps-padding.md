# fastparquet's fixed-length strings kept their padding

**Found by.** A model testing the builders, as a lead, and then another (`builders11-1`).

**Symptom.** With `fixed_text={"key": 3}`, the key `a` was stored with two zero bytes, so its lookup found nothing. Values kept the padding too.

**Cause.** fastparquet pads a shorter value with zero bytes, and its reader removes them. The builder took all bytes of the column.

**Fix.** Trailing zero bytes are removed from a `FIXED_LEN_BYTE_ARRAY` column with a text annotation. The format does not allow that type, so other writers do not produce it.

**Bytes.** fastparquet 2026.9.0 writes identical files for `b'x'` and `b'x\0\0'`, so no reader can restore both. Removing the zeros would change one in 256 digests, and keeping them,
as 0.4.0 and DuckDB do, hides every shorter key. A `bytes` value of fastparquet that ends in a zero byte now fails the build until `--zero-padding` decides.

**Spark.** Its reader kept the zeros of such `bytes` columns, and now follows the same rule for each file that fastparquet wrote. It never stored padded text: parquet-java refuses that footer.

**Cost.** Such keys and values change once.

**Test.** `ParquetDecoderTest.removesPaddingOfFixedLengthText`, `refusesAmbiguousPaddingOfFixedLengthBytes`, `keepsTrailingZerosOfFixedLengthBytes` and `removesPaddingOfFixedLengthBytes`; `SparkFileChecksTest.refusesAmbiguousPaddingOfFastparquet` and `removesPaddingOnlyFromFilesOfFastparquet`.

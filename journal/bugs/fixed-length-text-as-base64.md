# fastparquet's fixed-length strings were stored as Base64

**Found by.** A model testing the builders (`builders5-1`).

**Symptom.** With `fixed_text`, the member `"US"` of a JSON value became `"VVM="`. Release 0.3.0 stored the text.

**Cause.** The format does not allow a text annotation on `FIXED_LEN_BYTE_ARRAY`, and Hardwood 1.1 drops it from the reader's schema.

**Fix.** The schema that converts values takes the annotation from the footer. Hardwood also drops a `DECIMAL` annotation whose precision exceeds the physical type, which stored the unscaled value. Such a column is refused if it is selected. Other invalid annotations are ignored, as the format specifies.

**Cost.** None known.

**Test.** `ParquetDecoderTest.readsFixedLengthTextOfFastparquet` and `refusesSelectedDecimalWhosePrecisionExceedsItsPhysicalType`.

# An Avro file of Polars with a decimal 0 was refused

**Symptom.** The build failed with `Zero length BigInteger`.

**Cause.** Polars 1.44.2 writes the unscaled value 0 as no bytes. Avro's Java conversion passes them to `BigInteger`.

**Fix.** No bytes mean 0, as they do for Polars and fastavro.

**Test.** `AvroDecoderTest.readsDecimalWithoutBytesAsZero`.

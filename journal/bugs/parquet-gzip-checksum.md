# A damaged gzip Parquet page gave wrong values

**Found by.** A model checking assumptions about libraries (`assumptions-2`).

**Symptom.** On a host without libdeflate, one flipped bit changed a value.

**Cause.** Hardwood 1.0.1 skipped the gzip trailer.

**Fix.** Hardwood 1.1.0 checks it. Its batches refer to dictionary entries instead of copying them, so `ParquetDictionaries` and
its second read of each dictionary are gone.

**Test.** `DamagedParquetTest` flips a bit in each byte of a page, with libdeflate off.

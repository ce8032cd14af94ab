# A Parquet file with an empty row group was refused

**Found by.** A model checking assumptions about libraries (`assumptions-4`).

**Symptom.** A list column and an empty row group from PyArrow gave "Unknown field type: 0".

**Cause.** Hardwood 1.0.1 parsed a page header at offset 0.

**Fix.** Hardwood 1.1.0.

**Test.** `DamagedParquetTest.readsEmptyRowGroupOfListColumn`.

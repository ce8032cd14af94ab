# Parquet files with lists of booleans were refused or exhausted the heap

**Found by.** A model testing the builders' fixes (`builders2-3`).

**Symptom.** With `-Xmx512m`, default files of DuckDB and PyArrow with a `list<boolean>` column failed. Release 0.3.0 built them.

**Cause.** The [copy with small pages](large-pages-and-long-fields.md) kept boolean pages whole and wrote no offset index for them.
A list entry's levels and offsets need the same heap whatever its type.

**Fix.** Booleans are decoded from PLAIN or RLE, and split like other values.

**Cost.** The copy decodes each boolean. Not timed.

**Test.** `ParquetPageSizeTest.readsLargePageOfBooleanLists`.

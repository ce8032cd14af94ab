# The Parquet copy refused a compressed page of nulls

**Found by.** A model testing the builders (`builders4-9`).

**Symptom.** A file with pages of version 2 and a column of nulls failed with "Uncompressed page size mismatch", if it needed the copy with small pages.

**Cause.** The copy took a page without values for uncompressed, but some writers store an empty compressed block.

**Fix and cost.** The stored bytes of such a page are not decompressed. This costs nothing.

**Test.** `ParquetPageSplitterTest.copyHasSameValues`, with `empty-compressed-page.parquet`.

# A spreadsheet's row of sums was stored as a key

**Found by.** The trial of input variants in `ambiguous-inputs.md`, reproduced by a model testing the builders (`ingest-K1`).

**Symptom.** `Total` returned the sum of a column.

**Cause.** The last row was treated like any other.

**Fix.** The last row is malformed if one of its numbers is the sum of its column, and its key is a word such as `Total` or the
only one without a digit. The label alone is no evidence, because `Total` is a valid key. `--skip-lines 1 --columns` keeps the
row.

**Cost.** The first pass notes two keys per split. Only a file of at most 1,048,576 lines with an unusual last key is read again.

**Test.** `TotalsRowTest`.

# With `--trim`, the underline of a single column was stored as a key

**Found by.** A model testing the builders (`builders5-7`).

**Symptom.** psql's padded output of one column built with the keys `-----` and `(1 row)`.

**Cause.** A single column's underline must be as long as its header, but was compared with the trimmed name.

**Fix.** The length of the header's line with its padding counts too.

**Cost.** None known.

**Test.** `SqlClientOutputTest.refusesUnderlineOfPaddedHeaderWithTrimming`.

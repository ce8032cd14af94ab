# Concatenated CSV files swapped columns, or put a byte-order mark into keys

**Found by.** A model testing the builders (`ingest-7`, `ingest-13`).

**Symptom.** A second header with other quoting was stored as a row, and the rows below it had swapped values. The first key of
each later headerless shard started with U+FEFF.

**Cause.** `RepeatedHeader` exempted a row that was quoted differently, and only a mark at offset 0 was skipped.

**Fix.** The exemption is removed. The tokenizer and the boundary scanner skip marks at the start of any record, so such a file
gives the rows of a clean one. A key that really starts with U+FEFF must be quoted.

**Changed test.** `CsvDecoderTest.readsDataThatResemblesHeader` asserted that `"key","value"` below `key,value` is data, which was
the bug.

**Test.** `ConcatenatedCsvTest`.

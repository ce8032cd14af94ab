# With Spark's CSV parser, a comment included the next row

**Found by.** A model testing the builders (`builders11-6`).

**Symptom.** In a CR LF file, the row after a comment that ends in LF was missing. A byte-order mark or a CR at the start of a later row joined its key.

**Cause.** A comment extends to the line ending that the parser has detected, and `CsvQuoteCheck` saw only the rows that the parser returned.

**Fix.** With `comment`, the check counts the rows again with all line endings converted to LF, and refuses a difference. It also refuses a row that would keep either character.

**Cost.** One more pass with `comment`.

**Test.** `SparkDialectTest.refusesCommentThatWouldIncludeARow`, `readsLastCommentWithAnotherLineEnding` and `refusesRowThatWouldKeepLeadingCharacter`.

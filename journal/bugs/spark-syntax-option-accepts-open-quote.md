# An unclosed quote merged rows if an option selected Spark's CSV parser

**Found by.** The developer of the Spark builder's text checks, as a remainder of `ingest-4`.

**Symptom.** With `--option comment=#`, the rows `a,"1` and `b,2` built as the one key `a`. A second opening quote merged only
the rows up to it.

**Cause.** Flipstore's readers do not know every dialect, so only Spark's parser read these files. It ends a quoted field at the
end of the file, and by default treats text after a closing quote as data.

**Fix.** `CsvQuoteCheck` runs that parser over each file with Spark's own settings, so no second grammar can disagree with it.
It appends a delimiter and a sentinel, which become part of a field only inside a quote, and it makes text after a closing quote an
error. It stops at the limit of a row, before the heap is full. A user's `unescapedQuoteHandling` is kept. With `multiLine=false`
and a lenient `mode`, rows cannot merge and the user has allowed bad lines, so the check is skipped.

**Cost.** One more pass over such input. It was not timed.

**Test.** `SparkDialectTest`: `refusesUnclosedQuote`, `refusesUnclosedQuoteAtRowLimit` and `readsValidQuotes`.
`BuilderParityTest.unclosedQuoteIsRefusedWithSyntaxOption` uses the shaded jar.

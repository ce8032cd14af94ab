# With `unescapedQuoteHandling`, a later row's quote closed an open one

**Found by.** A model testing the builders' fixes.

**Symptom.** On Spark, with that option set, the rows `a,"1` and `b,"2"` were accepted as one row. With `escape=\`, so were `a,"1` and `b,""`
without the option.

**Cause.** The same bytes are also one multi-line field with an unescaped quote, which the option allows.

**Fix.** Rows can merge only into a row of several lines. `CsvRowCheck` requires that the text of such a row has no unescaped quote. The option
still applies to every row of one line, also in a file with valid multi-line rows.

**Tried.** Parsing such a row again with the parser's own `RAISE_ERROR`, and counting its quotes. Of 224,771 generated files, compared with
an independent grammar, 665 had another row count and 390 valid ones were refused. With the present pattern, none of 273,698 did either.

**Cost.** A row with both a quoted line break and an unescaped quote is refused.

**Test.** `SparkDialectTest`: `refusesUnclosedQuoteBeforeQuotedFieldWithUnescapedQuoteHandling`, `refusesUnclosedQuote` and
`readsUnescapedQuoteAndQuotedLineBreakInDifferentRows`.

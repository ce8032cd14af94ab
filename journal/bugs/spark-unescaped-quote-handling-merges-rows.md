# With `unescapedQuoteHandling`, a later row's quote closes an open one

**Found by.** A model testing the builders' fixes.

**Symptom.** On Spark, with that option set, the rows `a,"1` and `b,"2"` are accepted as one row.

**Cause.** The same bytes are also one multi-line field with an unescaped quote, which the option allows.

**Open.** No fix was tried: refusing them also refuses the files for which the option exists. Without the option, or with
`multiLine=false`, the file is refused.

**Test.** `SparkDialectTest.refusesUnclosedQuoteBeforeQuotedFieldWithUnescapedQuoteHandling` is the expected failure.

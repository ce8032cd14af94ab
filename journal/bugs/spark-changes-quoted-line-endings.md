# Spark's parser stored a quoted CR LF as LF

**Found by.** A model testing the builders, as a lead that it had no time for.

**Symptom.** With an option such as `comment` or `inferSchema`, a quoted CR LF in a file with that line ending became LF, unlike in `flipstore build`. With `inferSchema`, a value also kept the CR
of a line ending that differs from the first.

**Cause.** The parser replaces the line ending that it has detected, even inside quotes, unless `lineSep` is set. Options that only convert values skipped `CsvQuoteCheck`.

**Fix.** `CsvLineEndings` sets `lineSep` if a field contains a CR or CR LF that would be replaced. It parses such files both ways, and refuses the input if that option would change anything else.
`CsvQuoteCheck` runs with every option that selects Spark's parser.

**Cost.** With Spark's parser, files that end lines with CR or CR LF are parsed twice more. Conversion options cost two more passes. An input that has both a quoted CR LF and files with LF is refused.

**Test.** `SparkDialectTest.keepsQuotedLineEndings`, `refusesFilesWithDifferentLineEndingsOnlyIfOneIsQuoted` and `refusesCarriageReturnOfMixedLineEndingsWithConversionOption`.
`readsUnescapedQuoteAndQuotedLineBreakInDifferentRows` expected the LF, and now expects the CR LF.

# Spark's parser stored the CR of a later line ending

**Found by.** A model reading the Spark builder.

**Symptom.** With an option such as `comment`, a file whose first line ends in LF and a later one in CR LF gave a value that ends in CR.

**Cause.** Spark's parser takes the first line ending of a file for that of all lines.

**Fix and cost.** `CsvQuoteCheck` refuses a row whose last field would keep that CR. Such a file needs one line ending.

**Test.** `SparkDialectTest.refusesCarriageReturnOfMixedLineEndings`.

# Spark refused mixed line endings as an unclosed quote

**Found by.** A model testing the builders (`builders5-5`).

**Symptom.** With `multiLine=false` and a CSV syntax option, a file with CR LF and then LF was refused, although it had no quote. Release 0.3.0 built it.

**Cause.** The quote check used the first line ending for the whole file. In that mode, Spark splits lines at every line ending.

**Fix.** In that mode the check converts each line ending to LF. With `multiLine`, the refusal of rows without quotes names the line ending.

**Cost.** One more scan of each character in that check, not measured.

**Test.** `SparkDialectTest.readsMixedLineEndingsWithoutMultiLine` and `namesMixedLineEndingsAsCauseOfMergedRows`.

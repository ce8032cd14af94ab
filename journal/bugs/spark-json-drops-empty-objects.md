# Spark's JSON parser dropped a column of empty objects, and replaced unpaired surrogates

**Found by.** A model testing the builders (`builders11-10`).

**Symptom.** With an option such as `multiLine`, a column that was always `{}` was missing from the values, and the key `a\ud83d` was stored as `a?`.

**Cause.** Spark's inference removes empty structs, and its strings replace what UTF-8 cannot encode.

**Fix.** `JsonColumnSummary` records such columns while the file is checked. The build fails if a default value column is missing, or if a selected one has such a string.

**Cost.** The check now decodes strings, and options that only convert values cost that pass too. An empty object inside a nested object is still dropped.

**Test.** `SparkFileChecksTest.refusesJsonColumnThatSparkWouldDrop` and `refusesUnpairedSurrogateOnlyInSelectedJsonColumn`. `keepsNestedEmptyJsonObject` is expected to fail.

# Two of the builders' fixes had no test that failed without them

**Found by.** A model reviewing the builders' tests. It disabled the fix of each severity 1 bug and ran that bug's test.

**Symptom.** `PausedBuilderTest` passed without the second check of a build id. No test covered the call that lists Spark's input
again before the manifest is written.

**Cause.** The late attempt's files always differed, so the conditional upload stopped it first. The test of the second listing
called it directly.

**Fix.** Two new tests, which fail without those lines. The product is unchanged.

**Test.** `PausedBuilderTest.buildThatFinishesBeforeTheClaimStopsTheLateAttempt`, and the case `changed` of `BuilderParityTest`.

| Disabled, one at a time | Failed |
|---|---|
| Deletion only with a random id; conditional files; conditional manifest; marker check; manifest verification | `PausedBuilderTest` |
| Ancestor's marker time; gaps; stale parts; partial overwrites; a copy's marker age; prefixes; undecodable names | `WholeExportTest` |
| Header with other quoting; byte-order marks in the tokenizer, and in the scanner | `ConcatenatedCsvTest` |
| Letter case of value columns | `ColumnCaseScenarioTest` |
| Avro's row count | `AvroRowCountTest` |
| The end checks of zstd; of Snappy and LZ4; of bzip2 | `TruncatedTextTest` |

Spark's fixes were disabled in one run of `BuilderParityTest`: Flipstore's text readers, subdirectories, directory types, shared
and missing columns, empty files, undecodable names and page checksums. Each one's cases failed.

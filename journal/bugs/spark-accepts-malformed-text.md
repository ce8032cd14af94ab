# Spark published malformed text

**Found by.** A model testing the builders (`ingest-3`, `ingest-4`, `ingest-5`), and one checking assumptions (`assumptions-1`).

**Symptom.** A second JSON object on a line was dropped, an unclosed quote swallowed the rest of a file, and invalid UTF-8,
zero-filled files and extra fields were accepted.

**Cause.** `FAILFAST` covers only field counts and conversions, and not even the counts under column pruning.

**Fix.** The executors run the readers of `flipstore build` (`StreamedInput`), with Spark's options converted to its settings. A
validation pass before Spark's parser would have left its changes to valid input, and could only have refused those files.

**Other options.** An option that converts values adds a comparison of the keys of both parsers. An option that changes the syntax
gets the checks that hold in any dialect (`TextChecks`), and column pruning is off. For its quotes, see
[spark-syntax-option-accepts-open-quote.md](spark-syntax-option-accepts-open-quote.md).

**Cost.** One task reads each file. Spark used to split uncompressed JSON, and CSV with `multiLine=false`. The jar also has four
Apache Commons libraries.

**Test.** `BuilderParityTest` gives each case and each sample to the shaded jar on a cluster, with a lost executor, and to the
one-machine builder.

# A smaller export over a larger one served deleted keys

**Symptom.** An export of two parts overwrote one of three within an hour. `push` exited with 0, and the keys of the third part stayed live.

**Cause.** Stale parts were inferred from modification times, with a threshold of one hour.

**Fix.** A build [records its input files](../ambiguous-inputs.md#recording-the-input-files), and the next one refuses a directory with both rewritten and unchanged files.

**Test.** `InputHistoryTest`, `PartialRewriteTest`, and `StandaloneClusterTest.refusesPartlyRewrittenDirectoryAndUnexpectedRowCount`.

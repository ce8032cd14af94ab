# A change of letter case renamed every JSON member

**Found by.** A model testing the builders (`ingest-6`).

**Symptom.** After a header changed to `ID,NAME,SCORE`, every value had `NAME` in place of `name`, without `--force`.

**Cause.** The publish check ignored case, but the builder writes the header's spelling.

**Fix.** Several value columns are compared exactly. `--value name --value score` keeps the old spelling. Taking it from the live
manifest would have made a build depend on more than its input.

**Test.** `ColumnCaseScenarioTest`.

# A late JSON column took the value of a member in another letter case

**Found by.** A model testing the fix of a related bug (`builders12-4`).

**Symptom.** With `--value e`, a row that had only `E` got that value, although other rows had `e`. Neither was in the first 1,000 lines. No release had this bug.

**Cause.** Each member was matched without regard to case, whatever the rest of the file had.

**Fix.** The splits of a file share the first spelling of such a column, and a row with another one is malformed.

**Open.** Such a file could be built with the exact name, but that needs a second pass, which was not tried. Undoing the earlier fix would store nulls again.

**Cost.** One map lookup for each value of such a column.

**Test.** `JsonLinesDecoderTest.refusesLateMemberWithTwoSpellings`. `exactNameSelectsOneOfTwoLateMembers` is expected to fail.

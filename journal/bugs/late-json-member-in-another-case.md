# A late JSON member in another letter case was stored as null

**Found by.** A model testing the builders (`builders11-2`).

**Symptom.** If `Value` first occurred after line 1,000 of a file and the column was `value`, all values of that file were null.

**Cause.** A column that the first lines lack kept the selection's spelling, and the parser compared names exactly.

**Fix.** Such a column matches without regard to case.

**Cost.** One more map lookup for each unknown member of such a file. A row with both spellings is malformed.

**Test.** `JsonLinesDecoderTest.lateMemberMatchesInAnotherLetterCase`.

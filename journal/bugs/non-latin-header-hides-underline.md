# A non-Latin header hid a SQL client's underline

**Found by.** A model testing the builders, as a lead, and then another (`builders11-11`).

**Symptom.** Below a Persian, Thai, Chinese or Russian name, the row of dashes was stored as a key.

**Cause.** The rule compared the dashes with the name's UTF-16 length or its line's bytes. psql underlines the display width, in which combining marks and joiners take no column and ideographs take two.

**Fix.** A name's width may be anything from its count of spacing characters to its count of bytes. Nothing changes for ASCII names.

**Cost.** None known.

**Test.** `SqlClientOutputTest.refusesUnderlineOfNonLatinHeader`.

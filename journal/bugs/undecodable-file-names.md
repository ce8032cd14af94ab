# Files with undecodable names were omitted

**Found by.** A model testing the connectors (`connectors-1`, `connectors-2`).

**Symptom.** Of `Müller.csv` and `Möller.csv` in windows-1252, one was read. In the POSIX locale, Spark omitted `city=Zürich/`.

**Cause.** Both names decode to the same text, which keyed the listing. Hadoop's local file system skips a child that it cannot
find by its text.

**Fix.** `LocalNames` refuses a name that does not survive the conversion to text. The Spark builder applies it to each local
directory that it lists or matches a glob in, and also refuses dangling links. Percent escapes that are invalid in UTF-8 stay
literal.

**Test.** `WholeExportTest`, and the cases `latin1_name` and `latin1_glob` of `BuilderParityTest`.

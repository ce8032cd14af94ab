# A header's underline, a row count and a final Ctrl-Z were stored as keys

**Found by.** A model testing the builders (a lead of `builders4`).

**Symptom.** sqlcmd's `---,-----` became a record. In a file of one column, so did psql's `(1 row)` and the Ctrl-Z that DOS tools append. With more columns, those two
were malformed rows.

**Cause.** Each is a valid CSV row.

**Fix.** Each rule needs evidence beyond the row's text:

- An underline is malformed if it directly follows the header, and every field is unquoted dashes at least as long as its name. With one column, the lengths must be equal,
  because a sorted list of words can start with dashes. A row of single dashes is data.
- A row count is malformed if its number is that of the lines before it.
- A Ctrl-Z is ignored if it is the whole last line, in JSON Lines too.

**Not detected.** A Ctrl-Z directly after the last field stays in it, because mainframe exports substitute that character for those that they cannot convert. A translated row count, or
one after fields with line breaks, is still a key in a file of one column. Spark's own parser, which options such as `comment` select, has none of these rules.

**Cost.** Two comparisons per row, and a third with one column. It was not timed.

**Test.** `SqlClientOutputTest`.

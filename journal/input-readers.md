# Input readers

## Splitting one CSV file

A line break inside quotes looks like the end of a record, so a byte range cannot be parsed alone.

| Option | Verdict |
|---|---|
| Split at any line break, as Hadoop does | Misreads quoted line breaks |
| Count quotes for parity | One literal quote in an unquoted field (`5" disk`) inverts everything after it |
| One thread scans ahead | Exact, but sequential |
| Scan from the first line break speculatively, then confirm with the previous range's last record | Chosen: exact, gives exact line numbers, and also serves compressed streams |

The first version blocked for the previous range, confirmed, and then released the next thread. On 32 idle cores it
parsed one file at 12-14 million records/s, against 157-194 for 32 files and 11 for one core. Each handoff waited for a
thread to be woken and scheduled. Now the confirmation is a continuation that runs on whichever thread is ready last.
On an overloaded machine that alone took one CSV file from 8-10 to 12-21 million records/s, and JSON Lines from 3-5 to 8-11.

The tokenizer is our own because FastCSV produces a `String` per field and cannot start inside a file. FastCSV is the
reference in a differential test, at split sizes down to one byte.

## Other formats

- Parquet: a split is a batch of rows, not a row group, so memory does not grow with threads and a file with one row
  group is still shared. Hardwood returns unsigned integers as signed, and reads a dot in a projected name as a path;
  both are handled, and its results were compared with files from pyarrow and Spark. One reader per file limits one flat file
  to about 26 million records/s. Several readers on different row groups were not tried.
- Avro: blocks are cut under a lock and decompressed outside it. Cutting them ourselves also makes a truncated last
  block an error.
- gzip and zstd text cannot be decompressed in parallel, which limits one file to about 3.5 and 11 million records/s.

## Not guessing

A wrong guess about a delimiter, an encoding or a title row would publish wrong keys. So the readers never switch dialect
by themselves: they refuse a header that looks wrong, and name the option. A floating-point key is refused because it
usually means that an integer column passed through a tool that turned 123 into 123.0.

## Nested and wide Parquet

Nested columns first went through Hardwood's row reader, under the file's lock. Several row readers on different row groups
were rejected untried, because a file may have one row group. Every column is now read as arrays with offsets and null
flags, from which all threads write JSON. Batches also grow with the column count: 2,000 columns had batches of about 30
rows, and each column of a batch is a handoff between threads. Seconds for `flipstore build` in three alternating runs
on 32 cores; "after" includes the [builder's changes](builder.md#scaling-past-8-cores), which were not timed apart:

| One file | Before | After |
|---|---|---|
| 30 million rows with a list and a struct | 22.1, 22.5, 21.8 | 9.7, 8.2, 7.7 |
| 5,000 rows of 2,000 columns | 6.2, 6.3, 6.4 | 4.6, 4.4, 4.3 |

Both readers were compared on 677 columns, from Hardwood's test files and 60 random nested schemas written by PyArrow.
Wherever the old one gave values, the new one gave the same. The comparison exposed two refusals of valid files, both
fixed: some maps of nested lists, and a column whose name also occurs inside an earlier nested column, which Hardwood's
projection matched first.

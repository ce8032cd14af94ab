# Ambiguous inputs

1a36fec built wrong tables from ordinary exports and exited with 0: part of a crashed job's rows, rows deleted from a
Delta table, `C:\\dir` for `C:\dir`, `\N` as a key, `0000-12-30` for `0001-01-01`. The rule now is to convert where the
file says what it means, and otherwise to fail and name the option.

| Problem | Rejected | Chosen |
|---|---|---|
| Crashed job | Requiring `_SUCCESS`: most producers write none | Refuse a staging name that no `_SUCCESS` follows. An append leaves the old marker, so times are compared. A job that cleans up after failing is not detected |
| Table formats | Reading their logs: seven formats, with deletion vectors | Refuse, and look in every ancestor. A denied listing is skipped, because credentials often cover one prefix |
| Spark's escapes | Choosing by Spark's file names: a job can set `escape`. Sampling the file: the result would depend on row order | Refuse only a field that is valid in both dialects with different values. A lone backslash or a doubled quote proves RFC 4180 |
| A quote in TSV | No quoting by default: breaks files from pandas and Excel | Refuse a quoted field with both a line break and a delimiter, which any swallowed row has |
| Zero-filled text | Refusing every NUL: keys and values are bytes | Refuse a final NUL, or a run of 256, found by testing every 256th byte |
| Types of part files | Opening every file first: doubles the requests for small objects | Compare each file's types as it is opened, and a JSON file's after its last row |
| Live key column | Asking the coordinators: `build` and Spark need only the bucket | The newest publish record, unless the table is dropped. If that version never went live and had another key, the publish check refuses the build |
| Long failing runs | Stopping at the first malformed row: one error per attempt | Stop after 10,000 malformed rows or 32 MiB more |

Zeros after an Avro file's last block parse as blocks without rows, whose sync markers nothing checked. Every marker is now
compared as blocks are cut.

The legacy calendar was checked against Spark 4.3 on dates and timestamps from year 1 on, in `America/Los_Angeles`, as
INT96 and as microseconds (`SparkExportTest`). That test first read its keys in ascending order. A run of 200 absent keys
then made the canary of 1a36fec, which compared hit rates, roll back a good build. It now interleaves present and absent keys.

157 variants of a CSV, a TSV and a JSON Lines file (line endings, encodings, titles, number formats) gave no crash and no
misread. A spreadsheet's `Total` row is stored as a key, since nothing distinguishes it. One message did not name its cause:
Python's bare `NaN`.

Not fixed: Parquet batches are sized from stored bytes, so a dictionary that repeats a very large value exhausts the heap
(3,000 rows of one 17 MB value). The build fails at once, but the message names the heap, not the value.

## Second round

8320343 still published `1001.0` for the key `1001`, rounded ids, a column of NaN, swapped columns after a repeated header, one record for a
whole pandas frame, and `CORP\\ann` for `CORP\ann`. It also refused five ordinary exports. Each sample was reproduced on that release first.

| Problem | Rejected | Chosen |
|---|---|---|
| Converted keys and values | Comparing the key's declared type: CSV has none, and integer to string changes no key. Inferring one type per CSV column: one `Total` row would hide a conversion. Refusing `1.0` keys at build: version numbers are valid keys | Count the forms of the stored text, in the encoder that both builders share, and compare them at publish. A table's first build has nothing to be compared with |
| NaN | Adding it to `null_count`: the first build after an upgrade would be refused for a column that always had NaN | A `missing` form, used only if both builds have forms |
| Repeated header | Skipping an identical one: `key,value` can be data, and a dropped row is silent. Remapping columns: splits are parsed in parallel | Refuse a row whose key and most of whose fields are header names |
| Column-oriented JSON | Refusing all nested keys: composite keys are valid | Refuse a file whose only row has a nested key |
| PostgreSQL's escapes | Only changing the advice for `\N`: a file without nulls was misread too. Checking every CSV: `C:\temp` is a valid sequence | Refuse a field whose backslashes are all valid sequences, if the delimiter or null text suggests `COPY` |
| `month=09`, then `month=10` | Always strings, or always integers as in Spark: either changes live tables, and the second damages postal codes. Accepting the change: readers would see `"09"`, then `10` | Keep the live version's type |
| A chunk with only nulls | Parquet's optional null statistics | Compare a file's types after its last row, for columns that had a value. A conflict is now reported later |
| Redshift's manifest | Skipping it by name: parts of an earlier export would then be served | Parse it, and require exactly its files |
| `name=NULL` | Always null: only DuckDB up to 1.4 means that | An option, except for Spark's file names |

The Spark builder first kept Spark's own inference, and stored the key of `id=02134` as `2134`. It now applies the same rule, but only to the columns that Spark
reads as integers. Turning Spark's inference off would have changed the type of every date column in existing tables.

A 0.2.0 cluster published a manifest with the new fields, and started from coordinator state that had them.

170 further variants gave no crash. The only silent misread is still the `Total` row. A column that becomes all zeros is not detected, because a
constant column is often correct.

**Converted keys with nothing to compare.** A first build, or one that follows a build of 0.2.0, had no forms to be compared with. Sampling the live build's keys
would not help a first build, and refusing all fractional keys would refuse release numbers. Keys now have the form `integer_as_float`, and a publish is refused if
it occurs among mostly whole numbers with no true fraction. A table whose keys are really `1.0` and `2.0` needs `--force` once. Converted values are still detected only
by comparison, because a column of whole floating-point values is ordinary.

## Recording the input files

0.4.0 served a deleted key if a smaller export overwrote a larger one within an hour. A stale part and the part of a writer that finished early have the same name and time, so
no threshold separates them. A build now stores the files that it read, and the next build refuses a directory with both rewritten and unchanged files.

| Question | Rejected | Chosen |
|---|---|---|
| Where | The manifest: every server and coordinator reads it, and 100,000 paths are megabytes | `inputs.jsonl.gz` among the build's objects. 0.4.0 ignores it, and deletes it with the build |
| When | After the partitions: a builder whose build had been cleaned up in a pause left the list behind (`PausedBuilderTest`), and a denied write would show after hours | First. It counts only with a manifest, so a refused or killed build changes nothing for its retry |
| Which build | The live one: after an unpublished build, the stale part differs from the live build's too, and looks rewritten. The newest one: exports that alternate between two directories are never compared | For each directory, the newest of eight builds that read two of its files |
| What is a rewrite | A new ETag: a smaller export whose first part has the same rows looks unchanged | A new time, size or ETag |
| Named files | Exempting them, as the rules from times did: a shell expands `export/*.csv` to named files | Compared like any others |
| A deliberate edit of one file | `--force`: it would also skip the checks at publish. `--expect-rows`: a rerun that failed midway can have the right count | `--allow-partial-rewrite` |

The record made three guesses redundant: the names of hours, which took 74 lines to exempt a rewritten `2027-01-08_00.csv`; parts that are newer than `_SUCCESS`; and the hour within which
a counted series had to be written. Four patterns for the position of a part number became "any number in the name", and the exemption of a later Redshift manifest went too.

Two of those three were not redundant before a table's first build, and [are back](bugs/first-build-accepts-failed-rerun.md).

The rule that the highest parts must not be an hour older than the others stays, for files that no build has read. Without it, a first build would accept what 0.4.0 refused, and so would a
build after a day whose export was never built. It still refuses a slow first writer, and now also a first build of hourly files whose first hour was rewritten last. Both need the option.

For 100,000 local files with names of 48 characters, the list has 2.8 MB. On three shared cores with a mock bucket, alternating builds took 11.6, 11.8 and 12.1 s with 0.4.0, and 10.0, 11.1 and 12.0 s
with the list, as the earlier lists grew from none to two. A heap of 256 MB was enough. A 0.4.0 cluster published such a build, and its purge deleted the list.

Still undetected: a recent stale part that no finished build has read, and a stale `name=value` directory, which looks like one that a job had no need to rewrite. `--expect-rows` finds both.

# Delta Lake and Iceberg as inputs

## Problem
Users keep their tables in these formats, and `push` refused them: the files of such a directory include deleted and uncommitted rows.
The values had to be the same bytes as from plain Parquet, or a change of input would change every row and cost the patches.

## Who reads the rows

| Option | Verdict |
|---|---|
| The libraries read everything: Kernel's default engine and Iceberg's generic reader | Not built. Both read Parquet with parquet-java and Hadoop, whose two client jars alone are 50 MB. Two more conversions of every type would have to agree with ours |
| Parse the log and the manifests ourselves | Not built. Checkpoints, sequence numbers and feature checks are what the libraries keep current |
| **The libraries list files and deletes, and our reader reads the rows** | Chosen. 9.9 MB of jars, which add 8.8 MB to the tarball |

The price is `ParquetProjection`, which matches fields by id or name at every depth and widens their types, and that Iceberg's ORC and Avro files are refused.
Kernel also needs Parquet for checkpoints. Our reader gives their rows as JSON, which Kernel parses as it does a commit.

Equality deletes become positions in a first pass over the compared columns, so the main pass has one kind of delete. One table holds the rows of all delete files, each with
the files that have it; a table for each file would cost a probe for each of the thousands of files that a streaming writer leaves. Iceberg still decides which files apply.

## Which Iceberg metadata is current
A catalog commits by swapping a pointer after the metadata file is written, so the highest file in a directory can be that of a failed commit. Taking it would publish
uncommitted rows without a sign. The directory of such a table is therefore refused, with the file to pass, and `--newest-metadata` is an explicit choice.
A catalog client would remove the step, but needs a library and credentials for each kind of catalog. A file-system table commits by creating the file, so its directory works.

## Checks
`LakehouseInputsTest` compares ten tables that Spark's connectors wrote with Spark's own export of each, on a disk and in a bucket. Spark writes no equality deletes, so Iceberg's Java writer made those.
The first run failed on one: imported files are recorded as `file:/a` in a table at `/a`, which broke the reading of a copied table.

Tables from delta-rs 1.5.0 and PyIceberg were pushed to a local cluster once. PyIceberg's matched its own scan. The delta-rs table differed from `to_pyarrow_table()` in most rows, which looked like our bug:
that call had returned null for lists that were written as `[1, null]`. It matched the DataFusion reader of delta-rs in all 900 rows.

Kernel's parser of partition values goes through `java.sql.Date` and `Timestamp`, and so through the JVM's zone, and does not take an empty text as null. We parse them by the protocol.

## Cost
Seconds for `flipstore build`, in three alternating runs on three cores that also ran the cluster. The third large round and the small ones ran beside a compiler.

| Input | Plain Parquet | Delta Lake | Iceberg |
|---|---|---|---|
| The same files of 10 million rows | 11.8, 9.8, 15.3 | 10.2, 10.0, 21.8 | 10.9, 12.1, 21.1 |
| 900 rows | 4.8, 5.8, 5.4 | 6.3, 5.9, 7.1 | 6.0, 6.0, 7.0 |

Only `build` and `push` have the libraries on their class path, and a build of plain Parquet loaded no class of them. A single `s3://` input costs two more listings.
Tables with many files or many deletes were not timed.

# Comparing and exporting builds

## Problem

A build in which every value had become `[1]` went live, and nothing could show what a build changes. Nor could a build be turned back into a file.

## Comparing

| Option | Outcome |
|---|---|
| Count inside the patch encoder | Rejected: it compares stored bytes, so it needs one seed, one partition count and the same alphabets |
| Skip partitions whose content digests are equal | Rejected: the digest is not cryptographic, and a partition of a changed table is rarely unchanged |
| Sort both builds by key | Rejected: builds with one seed already have one order, whatever their partition counts |
| Merge decoded records in hash order, and sort the old build first only if the seeds differ | Chosen. The sort is the builder's |

A sample is the lowest hashes. With different seeds those keys are spread over every partition of the other build, so 2,000 keys of each build are looked up in the other instead.

## Exporting

The CSV reader refuses about ten kinds of ambiguous row, and some rules depend on the whole file, such as a last row of sums. A writer that repeated those rules would diverge from them.
So the exporter reads its file back with the input readers and compares the content digest before it renames the file. That costs a second pass.

Base64 in the text formats was rejected, because a build of the file would store the Base64. Binary data needs Parquet.
Always-binary Parquet columns were rejected, because other tools would then show text as bytes. A column is text until a field is not UTF-8, which restarts the file, at most twice.

## Measurements

One run each, on two shared cores that also ran the local cluster, with `-Xmx128m`, which allows one worker thread. The builds have 5.0 and 5.1 million rows of two columns. Times include the JVM's start.

| Command | Time | Added, removed, changed |
|---|---|---|
| `diff`, one seed | 9.2 s | 200,000; 100,000; 490,000, which is exact |
| `diff --sample`, one seed | 1.3 s | 202,321; 99,196; 488,513 |
| `diff`, different seeds and partition counts | 9.6 s | 200,000; 100,000; 490,000 |
| `diff --sample`, different seeds | 8.7 s | 181,050; 115,000; 430,950 |
| `export` as CSV, JSON Lines, Parquet | 12.0, 12.7, 12.0 s | |

The sample with different seeds waits for 4,000 range requests, so it now uses up to 32 threads if the heap allows. That gain is not measured, and neither is a table of terabytes. One thread writes an export.

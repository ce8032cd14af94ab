# Spark builds

## Attempts that overlap

A speculative or zombie attempt can upload after the manifest is written. That is harmless only if all attempts write the
same bytes, and `dropDuplicates` or a changing source breaks that.

| Option | Verdict |
|---|---|
| Plain PUT | A late, different attempt damages a published build |
| A key per attempt, named in the manifest | Changes the layout for every reader, and leaves garbage |
| A key per attempt, copied by the driver | Writes every byte twice |
| Spark's commit coordinator | Cannot stop an executor that was authorized and then cut off |
| `If-None-Match`, and the loser compares its checksum with the stored file | Chosen. Costs one download per duplicate attempt |

Partitions computed from different evaluations could still lose or repeat rows. The map tasks
sum the key hashes when they first run, and the writers' sums must match. Values are left out of that digest so
that `dropDuplicates` works without a checkpoint.

## The shuffle

Up to 0.4.0, one pass validated and measured the input, and a second one fed Spark SQL's shuffle and sort, one row at a time. That cost four times the CPU time of `flipstore build`, nearly half of it in the shuffle.
A prototype that shuffled packed chunks saved 38 to 50%, but sorted a whole partition in memory. Now a map task packs chunks with the builder's `BucketWriter`, and a reduce task is a small
one-machine build of its hash range, which spills. Reading once means that the shuffle starts before the partition count is known.

| Option | Verdict |
|---|---|
| Persist the packed input, and then shuffle it | Writes everything once more in every build |
| Shuffle into many fine ranges, and let a task read several | Multiplies the shuffle blocks. It also needs an RDD subclass or a coalescer, whose signatures differ between Scala 2.12 and 2.13 |
| Predict the count. A task writes several partitions if the prediction is low, and otherwise the chunks are shuffled again | Chosen. With a base, the prediction is its count |

The tasks' statistics travel through the same shuffle to one extra partition. Accumulators would count a repeated task twice.
Forcing Kryo for the chunks failed in sessions that were started without `--add-opens`, so the job's own serializer is used. Shuffle compression costs about 5% on identifiers and stays on, because wide rows repeat their column names.

CPU-seconds of the whole JVM with `local[3]`, in three alternating runs, with the inputs and the machine of [the builder's comparison](builder.md#against-duckdb):

| Input | `flipstore build` | Spark before | Spark now | Ratio of medians | Less Spark's 34 s for one row |
|---|---|---|---|---|---|
| Narrow CSV | 39, 33, 42 | | 81, 89, 89 | 2.3 | 1.4 |
| Narrow Parquet | 47, 44, 42 | 181, 180, 147 | 109, 110, 101 | 2.5 | 1.7 |
| Wide Parquet | 67, 65, 71 | | 140, 114, 128 | 1.9 | 1.4 |

**The goal of 1.5 is missed** at this size. The last column flatters Spark a little, because it leaves our own start in. [What remains](builder.md#where-the-time-goes) is the shuffle, the second distribution,
and Spark's Parquet reader, which took twice the time of ours.

After [the second attempt at wide rows](builder.md#a-second-attempt-at-wide-rows), which changed nothing specific to Spark, one run of each took 114 CPU-seconds against the builder's 57 for wide Parquet,
and 86 against 40 for narrow Parquet: ratios of 2.0 and 2.1, with equal content digests.

`testing/benchmarks/spark-cluster` was rehearsed with three one-core workers on one machine. 20 million rows took 54 s, although an executor was killed while it wrote partitions, and had the expected content digest.

## 2 billion keys on 17 machines

`spark-cluster` at d9e69b23, one run: a master and 16 four-core workers, which also hold the bucket. The tasks generate the rows, so no input is read. An executor was killed while it wrote partitions.
The build had the expected row count and content digest: 58.7 GB in 2,048 partitions, in **110 s**. Its tasks used about 3,200 CPU-seconds, so the limit for this code on 64 cores is 50 s.

| Stage | Tasks; failed | Start, s | 50%; 90%; all done, s | Task seconds | CPU; GC; shuffle write; fetch wait; other, % | Last task |
|---|---|---|---|---|---|---|
| 0.0 ShuffleMapTask | 667; 0 | 8.8 | 28.2; 38.8; 41.7 | 1933 | 85; 5; 19; 0; 10 | 3.1 s, median 2.6 s |
| 1.0 ResultTask | 1; 0 | 41.7 | 42.6; 42.6; 42.6 | 1 | 58; 0; 0; 22; 20 | 0.9 s, median 0.9 s |
| 2.1 ShuffleMapTask | 37; 0 | 51.0 | 53.9; 54.4; 54.6 | 97 | 85; 5; 14; 0; 9 | 3.6 s, median 2.7 s |
| 3.0 ResultTask | 103; 33 | 43.0 | 51.0; 52.1; 56.5 | 490 | 32; 1; 0; 2; 66 | 13.5 s, median 6.9 s |
| 3.1 ResultTask | 959; 0 | 54.6 | 83.8; 104.7; 109.6 | 3361 | 38; 2; 0; 0; 59 | 3.3 s, median 3.3 s |

The kill cost about 12 s, for stage 3.0 and the 37 repeated input tasks, and a sixteenth of the cores afterwards. The stage that writes partitions is half of the time, and its tasks computed for only 38% of theirs.
The rest is probably the upload to blob services that share those cores; it was not profiled. There is no long tail: the last task of that stage took the median time.

## Text is read only by Flipstore's readers

An option that Flipstore's readers lacked, such as `comment` or `inferSchema`, used to select Spark's parser. A dozen entries in `bugs/`
(`spark-*`) each added a check for one way in which that parser drops or changes a value, and three known issues remained.

| Option | Verdict |
|---|---|
| More checks | Each check reimplements part of univocity's or Jackson's behaviour, and costs a pass. No list of checks was ever complete |
| Add the options to Flipstore's readers | Possible one at a time, for both builders, when users ask. Type inference would change keys such as `02134` |
| Refuse the option, and name the DataFrame API | Chosen. The user who calls `spark.read` sees and owns the parser's result. The formats `text` and `xml` go the same way |

Positional column names (`header=false`, `enforceSchema=true`) came from Spark's schema inference, which took file names for globs.
They now come from the first row as Flipstore's tokenizer reads it.

## What went wrong

- With `spark.serializer` set to Kryo, task results failed: Kryo's field serializer cannot handle records. Results now
  travel as bytes, and the cluster test uses Kryo.
- `Utils.getLocalDir` has another signature in 3.5 than in 4.3. `SparkFiles.getRootDirectory` is public and stable.
- `Double.toString` changed in JDK 19, so executors on 17 and a builder on 25 would store 2e23 differently. Both use
  Jackson's formatter. The test has that value, and passed with Spark on 17.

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

`testing/benchmarks/spark-cluster` was rehearsed with three one-core workers on one machine. 20 million rows took 54 s, although an executor was killed while it wrote partitions, and had the expected content digest.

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

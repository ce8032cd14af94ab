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

Partitions computed from different evaluations could still lose or repeat rows. The validation pass, which is needed for
the partition count anyway, sums the key hashes, and the writers' sums must match. Values are left out of that digest so
that `dropDuplicates` works without a checkpoint.

## The shuffle

An RDD partitioner is the direct way, but sorts deserialized objects. Spark SQL sorts binary rows by a 64-bit prefix, but
has no custom partitioner in 3.5. The job therefore finds, for each partition, an integer that Spark's Murmur3
partitioning sends there. The writer refuses a hash outside its range, so a change in Spark fails loudly. The two were
not timed against each other.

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

package io.flipstore.spark;

import io.flipstore.input.RecordSink;
import io.flipstore.protocol.KeyHasher;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.hash.Murmur3_x86_32;
import org.jspecify.annotations.Nullable;

/** Sorts records with Spark SQL, so that task N receives table partition N in file order. */
final class HashShuffle {
  static final int KEY_INDEX = 2;
  static final int VALUE_INDEX = 3;
  private static final String SCHEMA = "shuffle_key INT, sort_key BIGINT, key BINARY, value BINARY";
  private static final int SPARK_HASH_SEED = 42;

  private HashShuffle() {}

  static JavaRDD<InternalRow> sortRecords(SparkRecords input, long hashSeed, int partitionCount) {
    JavaRDD<Row> records =
        input.mapRecords(new RecordMapper(hashSeed, findShuffleKeys(partitionCount)));
    JavaRDD<InternalRow> sorted =
        input
            .session()
            .createDataFrame(records, StructType.fromDDL(SCHEMA))
            .repartition(partitionCount, functions.col("shuffle_key"))
            .sortWithinPartitions("sort_key", "key")
            .queryExecution()
            .toRdd()
            .toJavaRDD();
    // Adaptive execution replaces the shuffle of no rows with no partitions.
    return sorted.getNumPartitions() == partitionCount
        ? sorted
        : sorted.repartition(partitionCount);
  }

  /**
   * Finds, for each partition, an integer that Spark's hash partitioning sends there. If Spark used
   * another function, the partition writer would refuse the misrouted records.
   */
  private static int[] findShuffleKeys(int partitionCount) {
    int[] shuffleKeys = new int[partitionCount];
    int foundCount = 0;
    for (int candidate = 1; foundCount < partitionCount; candidate++) {
      int partition =
          Math.floorMod(Murmur3_x86_32.hashInt(candidate, SPARK_HASH_SEED), partitionCount);
      if (shuffleKeys[partition] == 0) {
        shuffleKeys[partition] = candidate;
        foundCount++;
      }
    }
    return shuffleKeys;
  }

  /** Queues the row of each record. Each task deserializes its own instance. */
  static final class RecordMapper implements RecordSink, Serializable {
    private static final long serialVersionUID = 1L;

    private final long hashSeed;
    private final int[] shuffleKeys;
    private transient @Nullable KeyHasher hasher;
    private final ArrayDeque<Row> rows = new ArrayDeque<>();

    private RecordMapper(long hashSeed, int[] shuffleKeys) {
      this.hashSeed = hashSeed;
      this.shuffleKeys = shuffleKeys;
    }

    boolean hasRows() {
      return !rows.isEmpty();
    }

    @Nullable Row pollRow() {
      return rows.poll();
    }

    @Override
    public void acceptRecord(
        byte[] key,
        int keyOffset,
        int keyLength,
        byte[] value,
        int valueOffset,
        int valueLength,
        long line) {
      if (hasher == null) {
        hasher = new KeyHasher(hashSeed);
      }
      long hash = hasher.hashKey(key, keyOffset, keyLength);
      rows.add(
          RowFactory.create(
              shuffleKeys[KeyHasher.getPartition(hash, shuffleKeys.length)],
              // Spark sorts signed numbers, and files are in unsigned order.
              hash ^ Long.MIN_VALUE,
              Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength),
              Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength)));
    }
  }
}

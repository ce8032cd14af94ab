package io.flipstore.spark;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.InputException;
import io.flipstore.input.RecordSink;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.util.Arrays;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.Function;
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

  static JavaRDD<InternalRow> sortRecords(EncodedRows input, long hashSeed, int partitionCount) {
    JavaRDD<Row> records =
        input
            .rows()
            .map(new RecordMapper(input.converter(), hashSeed, findShuffleKeys(partitionCount)));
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

  private static final class RecordMapper implements Function<InternalRow, Row>, RecordSink {
    private static final long serialVersionUID = 1L;

    private final RowConverter converter;
    private final long hashSeed;
    private final int[] shuffleKeys;
    private transient @Nullable KeyHasher hasher;
    private transient @Nullable Row record;

    RecordMapper(RowConverter converter, long hashSeed, int[] shuffleKeys) {
      this.converter = converter;
      this.hashSeed = hashSeed;
      this.shuffleKeys = shuffleKeys;
    }

    @Override
    public Row call(InternalRow row) throws IOException {
      String problem = converter.emitRow(row, this);
      if (problem != null) {
        throw new InputException("The DataFrame changed during the build: " + problem);
      }
      return requireNonNull(record);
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
      record =
          RowFactory.create(
              shuffleKeys[KeyHasher.getPartition(hash, shuffleKeys.length)],
              // Spark sorts signed numbers, and files are in unsigned order.
              hash ^ Long.MIN_VALUE,
              Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength),
              Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength));
    }
  }
}

package io.flipstore.spark;

import io.flipstore.format.InputStatistics;
import io.flipstore.format.ValueSample;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.input.RecordSink;
import io.flipstore.partitioner.HashFunction;
import io.flipstore.partitioner.RecordTotals;
import io.flipstore.partitioner.SpillRecord;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;

/**
 * Divides records among shards, which are equal ranges of hashes, in chunks of packed {@link
 * SpillRecord}s. Spark handles one object for each chunk, and sorts nothing.
 *
 * <p>The input is read once, so the shard count is chosen before the size that decides the
 * partition count is known. One task writes all partitions of a shard. If the shards do not suit
 * the partitions, the chunks are shuffled again. See journal/spark.md.
 *
 * @param chunks Spark partition N has the chunks of shard N, and the last one the tasks' summaries
 */
record ChunkShuffle(JavaRDD<byte[]> chunks, long hashSeed, int shardCount) {
  /** What the executors have learned of the input. */
  record Summary(RecordTotals totals, InputStatistics statistics) {}

  /** A task spills its whole shard, so this bounds its disk space, and the cost of a retry. */
  private static final long MAX_SHARD_BYTES = 2L << 30;

  /** Larger shards are worth another shuffle if they are too few to use all cores. */
  private static final long MAX_IDLE_SHARD_BYTES = 64L << 20;

  static ChunkShuffle shuffleRecords(
      JavaRDD<SparkRecords.TaskReader> readers, long hashSeed, int shardCount) {
    JavaPairRDD<Integer, byte[]> pairs =
        readers.flatMapToPair(reader -> new ChunkIterator(reader, hashSeed, shardCount));
    return new ChunkShuffle(
        pairs.partitionBy(new HashPartitioner(shardCount + 1)).values(), hashSeed, shardCount);
  }

  /**
   * Reads the whole input into Spark's shuffle files. Fails if a row of {@code records} is
   * malformed.
   */
  Summary readInput(SparkRecords records) throws IOException {
    List<ChunkIterator.Summary> summaries = new ArrayList<>();
    for (byte[] bytes :
        TaskResults.runJob(() -> chunks.collectPartitions(new int[] {shardCount})[0])) {
      summaries.add(TaskResults.deserializeValue(bytes, ChunkIterator.Summary.class));
    }
    summaries.sort(Comparator.comparingInt(ChunkIterator.Summary::taskIndex));
    RecordTotals totals = new RecordTotals();
    summaries.forEach(summary -> totals.addTotals(summary.totals()));
    return new Summary(
        totals,
        records.checkReports(summaries.stream().map(ChunkIterator.Summary::report).toList()));
  }

  /** Returns a shuffle whose shard count divides {@code partitionCount}. */
  ChunkShuffle alignShards(int partitionCount, long rawBytes) {
    long maxShardBytes =
        shardCount < chunks.context().defaultParallelism() ? MAX_IDLE_SHARD_BYTES : MAX_SHARD_BYTES;
    if (partitionCount == shardCount
        || (partitionCount % shardCount == 0 && rawBytes / shardCount <= maxShardBytes)) {
      return this;
    }
    int summaryIndex = shardCount;
    return shuffleRecords(
        chunks.mapPartitionsWithIndex(
            (shard, shardChunks) ->
                (shard == summaryIndex
                        ? List.<SparkRecords.TaskReader>of()
                        : List.<SparkRecords.TaskReader>of(new ChunkReader(shardChunks)))
                    .iterator(),
            /* preservesPartitioning= */ false),
        hashSeed,
        partitionCount);
  }

  /** Reads shards from the lowest hashes on, more in each job, until the sample is full. */
  ValueSample readSample(SharedList suppressed) throws IOException {
    long seed = hashSeed;
    JavaRDD<byte[]> samples =
        chunks.mapPartitions(shardChunks ->
            List.of(
                    TaskResults.serializeResult(
                        sampleChunks(shardChunks, seed, suppressed.readList())))
                .iterator());
    ValueSample sample = new ValueSample();
    for (int start = 0; start < shardCount && !sample.isFull(); start = 4 * start + 1) {
      int[] shards = IntStream.range(start, Math.min(shardCount, 4 * start + 1)).toArray();
      for (List<byte[]> result : TaskResults.runJob(() -> samples.collectPartitions(shards))) {
        sample.merge(TaskResults.deserializeValue(result.get(0), ValueSample.class));
      }
    }
    return sample;
  }

  private static ValueSample sampleChunks(
      Iterator<byte[]> chunks, long hashSeed, SuppressionList suppressed) {
    HashFunction hashFunction = new KeyHasher(hashSeed)::hashKey;
    ValueSample sample = new ValueSample();
    chunks.forEachRemaining(chunk -> {
      for (int offset = 0; offset < chunk.length; offset += SpillRecord.getLength(chunk, offset)) {
        if (!suppressed.containsKey(
            chunk, offset + SpillRecord.HEADER_BYTES, SpillRecord.getKeyLength(chunk, offset))) {
          SpillRecord.offerRecord(hashFunction, chunk, offset, sample);
        }
      }
    });
    return sample;
  }

  private record ChunkReader(Iterator<byte[]> chunks) implements SparkRecords.TaskReader {
    @Override
    public boolean readRecords(RecordSink sink) throws IOException {
      boolean hasChunk = chunks.hasNext();
      if (hasChunk) {
        SpillRecord.readChunk(chunks.next(), sink);
      }
      return hasChunk;
    }

    /** The first shuffle has reported on these records. */
    @Override
    public Serializable getReport() {
      return "";
    }
  }
}

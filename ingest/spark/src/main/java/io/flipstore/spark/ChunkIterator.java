package io.flipstore.spark;

import io.flipstore.partitioner.BucketWriter;
import io.flipstore.partitioner.ChunkSink;
import io.flipstore.partitioner.RecordTotals;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;
import scala.Tuple2;

/**
 * The output of one map task: its records in chunks, each keyed by its shard, and last its {@link
 * Summary}, keyed by the shard count.
 */
final class ChunkIterator
    implements Iterator<Tuple2<Integer, byte[]>>, ChunkSink, TaskCompletionListener {
  /** {@code report} is that of the task's reader. */
  record Summary(int taskIndex, RecordTotals totals, Serializable report) implements Serializable {}

  private static final long BUFFER_BYTES = 16 << 20;

  private final SparkRecords.TaskReader reader;
  private final int shardCount;
  private final BucketWriter writer;
  private final ArrayDeque<Tuple2<Integer, byte[]>> chunks = new ArrayDeque<>();
  private boolean isFinished;

  ChunkIterator(SparkRecords.TaskReader reader, long hashSeed, int shardCount) {
    this.reader = reader;
    this.shardCount = shardCount;
    writer = new BucketWriter(this, new KeyHasher(hashSeed)::hashKey, BUFFER_BYTES);
    TaskContext.get().addTaskCompletionListener(this);
  }

  @Override
  public boolean hasNext() {
    try {
      while (chunks.isEmpty() && !isFinished) {
        if (!reader.readRecords(writer)) {
          isFinished = true;
          writer.finish();
          Summary summary =
              new Summary(TaskContext.getPartitionId(), writer.getTotals(), reader.getReport());
          chunks.add(new Tuple2<>(shardCount, TaskResults.serializeResult(summary)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return !chunks.isEmpty();
  }

  @Override
  public Tuple2<Integer, byte[]> next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return chunks.remove();
  }

  @Override
  public int getBucketCount() {
    return shardCount;
  }

  @Override
  public int getIndex(long hash) {
    return KeyHasher.getPartition(hash, shardCount);
  }

  @Override
  public void appendChunk(int index, ByteBuffer chunk, int recordCount, boolean mayRetain) {
    byte[] copy = new byte[chunk.remaining()];
    chunk.get(copy);
    chunks.add(new Tuple2<>(index, copy));
  }

  @Override
  public void onTaskCompletion(TaskContext context) {
    try {
      reader.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

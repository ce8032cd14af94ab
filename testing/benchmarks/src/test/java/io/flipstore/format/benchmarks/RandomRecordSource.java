package io.flipstore.format.benchmarks;

import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Incompressible 50-byte records. It reuses its buffer, so that generation takes little time. */
record RandomRecordSource(long recordCount) implements RecordSource {
  static final int KEY_BYTES = 16;
  static final int VALUE_BYTES = 34;
  static final int RECORD_BYTES = KEY_BYTES + VALUE_BYTES;
  private static final int BATCH_RECORDS = 64;
  private static final int SPLIT_RECORDS = 1 << 16;

  @Override
  public String getKeyColumn() {
    return "key";
  }

  @Override
  public List<String> getValueColumns() {
    return List.of("value");
  }

  @Override
  public SplitReader openReader() {
    AtomicLong remainingCount = new AtomicLong(recordCount);
    return new SplitReader() {
      @Override
      public boolean readNextSplit(RecordSink sink) throws IOException {
        long count = remainingCount.getAndAdd(-SPLIT_RECORDS);
        generateRecords(new SplittableRandom(count), Math.clamp(count, 0, SPLIT_RECORDS), sink);
        return count > 0;
      }

      @Override
      public double getProgress() {
        return 1 - (double) Math.max(0, remainingCount.get()) / recordCount;
      }
    };
  }

  private static void generateRecords(SplittableRandom random, int count, RecordSink sink)
      throws IOException {
    ByteBuffer batch = ByteBuffer.allocate(BATCH_RECORDS * RECORD_BYTES);
    for (int index = 0; index < count; index++) {
      int offset = index % BATCH_RECORDS * RECORD_BYTES;
      if (offset == 0) {
        for (int wordOffset = 0; wordOffset < batch.capacity(); wordOffset += Long.BYTES) {
          batch.putLong(wordOffset, random.nextLong());
        }
      }
      sink.acceptRecord(
          batch.array(), offset, KEY_BYTES, batch.array(), offset + KEY_BYTES, VALUE_BYTES, 0);
    }
  }
}

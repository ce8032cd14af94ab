package io.flipstore.builder;

import io.flipstore.format.InputStatistics;
import io.flipstore.format.RecordLimits;
import io.flipstore.format.RecordSample;
import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The first phase of a build: each thread distributes input records to the buckets by hash. */
final class InputDistributor implements RecordSink {
  /** What the first phase has learned of the records. */
  record Summary(
      List<RecordSample> samples, long rowCount, int maxRecordBytes, InputStatistics statistics) {}

  // Larger buffers cost more in page faults and garbage collection than they save in writes.
  private static final long USEFUL_TOTAL_BUFFER_BYTES = 512 << 20;
  private static final long USEFUL_WORKER_BUFFER_BYTES = 16 << 20;

  private final BucketWriter writer;
  private final AtomicInteger maxRecordBytes;
  private final RecordSample sample = new RecordSample();
  private long rowCount;

  private InputDistributor(BucketWriter writer, AtomicInteger maxRecordBytes) {
    this.writer = writer;
    this.maxRecordBytes = maxRecordBytes;
  }

  /** Reads all of {@code source} into {@code buckets}. */
  static Summary distributeRecords(BuildContext context, RecordSource source, BucketSet buckets)
      throws IOException {
    long bufferBytes = chooseBufferBytes(context.settings());
    HashFunction hashFunction = context.createHashFunction();
    AtomicInteger maxRecordBytes = new AtomicInteger();
    AtomicInteger nextWorkerIndex = new AtomicInteger();
    try (SplitReader reader = source.openReader(context.settings().temporaryDirectory())) {
      List<InputDistributor> workers =
          context.runPhase(
              BuildProgress.Phase.READING,
              () ->
                  new InputDistributor(
                          new BucketWriter(buckets, hashFunction, bufferBytes), maxRecordBytes)
                      .readSplits(reader, context.settings(), nextWorkerIndex.getAndIncrement()),
              reader::getProgress);
      reader.checkComplete();
      return new Summary(
          workers.stream().map(worker -> worker.sample).toList(),
          workers.stream().mapToLong(worker -> worker.rowCount).sum(),
          maxRecordBytes.get(),
          reader.getStatistics());
    }
  }

  static long chooseBufferBytes(BuildSettings settings) {
    long usefulBytes =
        Math.max(USEFUL_WORKER_BUFFER_BYTES, USEFUL_TOTAL_BUFFER_BYTES / settings.getWorkerCount());
    // The other two thirds are left to the input readers, which may decode whole row groups.
    return Math.min(usefulBytes, settings.getWorkerMemoryBytes() / 3);
  }

  @Override
  public void acceptRecord(
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength,
      long line)
      throws IOException {
    RecordLimits.checkLengths(keyLength, valueLength);
    if (keyLength + valueLength > maxRecordBytes.get()) {
      maxRecordBytes.accumulateAndGet(keyLength + valueLength, Math::max);
    }
    rowCount++;
    sample.offer(key, keyOffset, keyLength, value, valueOffset, valueLength);
    writer.addRecord(key, keyOffset, keyLength, value, valueOffset, valueLength);
  }

  /** Returns early if large records leave no memory for this worker. Worker 0 never does. */
  private InputDistributor readSplits(SplitReader reader, BuildSettings settings, int workerIndex)
      throws IOException {
    while (workerIndex < settings.reserveRecordMemory(maxRecordBytes.get()).getWorkerCount()
        && reader.readNextSplit(this)) {
      Workers.checkInterrupt();
    }
    writer.finish();
    return this;
  }
}

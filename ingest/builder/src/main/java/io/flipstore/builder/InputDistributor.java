package io.flipstore.builder;

import io.flipstore.format.InputStatistics;
import io.flipstore.format.RecordSample;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.partitioner.BucketSet;
import io.flipstore.partitioner.HashFunction;
import io.flipstore.partitioner.Interrupts;
import io.flipstore.partitioner.RecordDistributor;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The first phase of a build: each thread distributes input records to the buckets by hash. */
final class InputDistributor {
  /** What the first phase has learned of the records. */
  record Summary(
      List<RecordSample> samples, long rowCount, int maxRecordBytes, InputStatistics statistics) {}

  // Larger buffers cost more in page faults and garbage collection than they save in writes.
  private static final long USEFUL_TOTAL_BUFFER_BYTES = 512 << 20;
  private static final long USEFUL_WORKER_BUFFER_BYTES = 16 << 20;

  private InputDistributor() {}

  /** Reads all of {@code source} into {@code buckets}. */
  static Summary distributeRecords(
      BuildContext context, RecordSource source, BucketSet buckets, SuppressionList suppressed)
      throws IOException {
    long bufferBytes = chooseBufferBytes(context.settings());
    HashFunction hashFunction = context.createHashFunction();
    AtomicInteger maxRecordBytes = new AtomicInteger();
    AtomicInteger nextWorkerIndex = new AtomicInteger();
    try (SplitReader reader = source.openReader(context.settings().temporaryDirectory())) {
      List<RecordDistributor> workers =
          context.runPhase(
              BuildProgress.Phase.READING,
              () ->
                  readSplits(
                      reader,
                      new RecordDistributor(buckets, hashFunction, bufferBytes, suppressed),
                      maxRecordBytes,
                      context.settings(),
                      nextWorkerIndex.getAndIncrement()),
              reader::getProgress);
      reader.checkComplete();
      return new Summary(
          workers.stream().map(RecordDistributor::getSample).toList(),
          workers.stream().mapToLong(worker -> worker.getTotals().getRecordCount()).sum(),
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

  /** Returns early if large records leave no memory for this worker. Worker 0 never does. */
  private static RecordDistributor readSplits(
      SplitReader reader,
      RecordDistributor distributor,
      AtomicInteger maxRecordBytes,
      BuildSettings settings,
      int workerIndex)
      throws IOException {
    while (workerIndex < settings.reserveRecordMemory(maxRecordBytes.get()).getWorkerCount()
        && reader.readNextSplit(distributor)) {
      maxRecordBytes.accumulateAndGet(distributor.getMaxRecordBytes(), Math::max);
      Interrupts.checkInterrupt();
    }
    distributor.finish();
    return distributor;
  }
}

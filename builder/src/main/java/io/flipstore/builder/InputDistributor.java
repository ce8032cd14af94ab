package io.flipstore.builder;

import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.storage.RecordLimits;
import io.flipstore.storage.RecordSample;
import java.io.IOException;
import java.util.List;

/** The first phase of a build: each thread distributes input records to the buckets by hash. */
final class InputDistributor implements RecordSink {
  private final BucketWriter writer;
  private final RecordSample sample = new RecordSample();

  private InputDistributor(BucketWriter writer) {
    this.writer = writer;
  }

  /** Reads all of {@code source} into {@code buckets}, and returns samples of the records. */
  static List<RecordSample> distributeRecords(
      BuildContext context, RecordSource source, BucketSet buckets) throws IOException {
    // The other two thirds are left to the input readers, which may decode whole row groups.
    long bufferBytes = context.settings().getWorkerMemoryBytes() / 3;
    HashFunction hashFunction = context.createHashFunction();
    try (SplitReader reader = source.openReader()) {
      List<RecordSample> samples =
          context.runPhase(
              BuildProgress.Phase.READING,
              () ->
                  new InputDistributor(new BucketWriter(buckets, hashFunction, bufferBytes))
                      .readSplits(reader),
              reader::getProgress);
      reader.checkComplete();
      return samples;
    }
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
    sample.offer(key, keyOffset, keyLength, value, valueOffset, valueLength);
    writer.addRecord(key, keyOffset, keyLength, value, valueOffset, valueLength);
  }

  private RecordSample readSplits(SplitReader reader) throws IOException {
    while (reader.readNextSplit(this)) {
      Workers.checkInterrupt();
    }
    writer.finish();
    return sample;
  }
}

package io.flipstore.format.benchmarks;

import io.flipstore.format.PartitionIndex;
import io.flipstore.format.RecordSearcher;
import io.flipstore.format.SearchResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;

/**
 * Measures file size, index memory and the CPU time of a lookup: hash, index, block checksum,
 * search and decoding, with a memory copy in place of the disk read. Keys are uniform, 30% are
 * absent, and every answer is checked. Arguments: SHAPE..., each with inline values only.
 */
public final class FormatBenchmark {
  private static final int LOOKUP_COUNT = 1_000_000;
  private static final double PRESENT_FRACTION = 0.7;

  private final SamplePartition partition;
  private final byte[] file;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
  private final RecordSearcher searcher = new RecordSearcher();

  private FormatBenchmark(SamplePartition partition) throws IOException {
    this.partition = partition;
    file = Files.readAllBytes(partition.path());
  }

  public static void main(String[] shapes) throws IOException {
    for (String shape : shapes) {
      try (SamplePartition partition = SamplePartition.create(shape)) {
        System.out.printf(
            "%s: %.3fx raw, %.3f bit/key, %s%n",
            shape,
            (double) partition.info().sizeBytes() / partition.info().rawBytes(),
            partition.index().getMemoryBytes() * 8.0 / partition.info().recordCount(),
            new FormatBenchmark(partition).timeLookups());
      }
    }
  }

  /** Runs {@link #LOOKUP_COUNT} lookups to warm up, and describes the latency of as many more. */
  private String timeLookups() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Histogram latencyNanos = new Histogram(3);
    int recordCount = partition.records().size();
    for (int iteration = -LOOKUP_COUNT; iteration < LOOKUP_COUNT; iteration++) {
      int keyIndex = random.nextInt((int) (recordCount / PRESENT_FRACTION));
      byte[] key = partition.table().getKey(keyIndex);
      long startNanos = System.nanoTime();
      byte[] value = getValue(key);
      long elapsedNanos = System.nanoTime() - startNanos;
      latencyNanos.recordValueWithCount(elapsedNanos, iteration < 0 ? 0 : 1);
      if (!Arrays.equals(
          value, keyIndex < recordCount ? partition.records().get(keyIndex).getValue() : null)) {
        throw new AssertionError("Wrong answer for key index " + keyIndex);
      }
    }
    return "mean %.0f ns, p99 %d ns"
        .formatted(latencyNanos.getMean(), latencyNanos.getValueAtPercentile(99));
  }

  private byte[] getValue(byte[] key) throws IOException {
    long hash = SamplePartition.HASHER.hashKey(key);
    long range = partition.index().findRange(hash);
    buffer.put(
        0, file, (int) PartitionIndex.getRangeOffset(range), PartitionIndex.getRangeLength(range));
    if (searcher.searchBlocks(partition.index(), range, buffer, 0, key, key.length, hash)
        != SearchResult.FOUND) {
      return null;
    }
    byte[] value = new byte[searcher.getValueLength()];
    searcher.getValueBuffer().get(searcher.getValueOffset(), value);
    return value;
  }
}

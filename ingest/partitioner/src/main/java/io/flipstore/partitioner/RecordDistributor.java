package io.flipstore.partitioner;

import io.flipstore.format.RecordLimits;
import io.flipstore.format.RecordSample;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.input.RecordSink;
import java.io.IOException;

/**
 * Puts one thread's records into the buckets from which partitions are produced. Not thread-safe.
 */
public final class RecordDistributor implements RecordSink {
  private final BucketWriter writer;
  private final RecordSample sample = new RecordSample();
  private final RecordTotals suppressedTotals = new RecordTotals();
  private final HashFunction hashFunction;
  private final SuppressionList suppressed;
  private int maxRecordBytes;

  /** The keys of {@code suppressed} are only counted, so that a later purge erases them. */
  public RecordDistributor(
      BucketSet buckets, HashFunction hashFunction, long memoryBytes, SuppressionList suppressed) {
    this.hashFunction = hashFunction;
    this.suppressed = suppressed;
    writer = new BucketWriter(buckets, hashFunction, memoryBytes);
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
    maxRecordBytes = Math.max(maxRecordBytes, keyLength + valueLength);
    if (suppressed.containsKey(key, keyOffset, keyLength)) {
      suppressedTotals.addRecord(
          hashFunction.hashKey(key, keyOffset, keyLength), keyLength + valueLength);
      return;
    }
    sample.offer(key, keyOffset, keyLength, value, valueOffset, valueLength);
    writer.addRecord(key, keyOffset, keyLength, value, valueOffset, valueLength);
  }

  /** Transfers the buffered records to the buckets. */
  public void finish() throws IOException {
    writer.finish();
  }

  /** Returns the totals of all accepted records, once {@link #finish} has run. */
  public RecordTotals getTotals() {
    RecordTotals totals = new RecordTotals();
    totals.addTotals(writer.getTotals());
    totals.addTotals(suppressedTotals);
    return totals;
  }

  /** Returns the records to read back from the finished files. */
  public RecordSample getSample() {
    return sample;
  }

  public int getMaxRecordBytes() {
    return maxRecordBytes;
  }
}

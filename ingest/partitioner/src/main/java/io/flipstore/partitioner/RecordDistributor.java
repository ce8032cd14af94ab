package io.flipstore.partitioner;

import io.flipstore.format.RecordLimits;
import io.flipstore.format.RecordSample;
import io.flipstore.input.RecordSink;
import java.io.IOException;

/**
 * Puts one thread's records into the buckets from which partitions are produced. Not thread-safe.
 */
public final class RecordDistributor implements RecordSink {
  private final BucketWriter writer;
  private final RecordSample sample = new RecordSample();
  private int maxRecordBytes;

  public RecordDistributor(BucketSet buckets, HashFunction hashFunction, long memoryBytes) {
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
    sample.offer(key, keyOffset, keyLength, value, valueOffset, valueLength);
    writer.addRecord(key, keyOffset, keyLength, value, valueOffset, valueLength);
  }

  /** Transfers the buffered records to the buckets. */
  public void finish() throws IOException {
    writer.finish();
  }

  /** Returns the totals of all accepted records, once {@link #finish} has run. */
  public RecordTotals getTotals() {
    return writer.getTotals();
  }

  /** Returns the records to read back from the finished files. */
  public RecordSample getSample() {
    return sample;
  }

  public int getMaxRecordBytes() {
    return maxRecordBytes;
  }
}

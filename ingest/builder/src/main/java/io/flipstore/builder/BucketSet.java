package io.flipstore.builder;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;

/** Divides a hash range among {@link SpillBucket}s of equal width. Thread-safe. */
final class BucketSet implements Closeable {
  private final HashRange range;
  private final int shift;
  private final SpillBucket[] buckets;

  /** Creates at most {@code 2^indexBits} buckets; {@code indexBits} must be positive. */
  BucketSet(HashRange range, int indexBits, TemporaryDirectory directory) {
    this.range = range;
    shift = Math.max(0, range.getBitWidth() - indexBits);
    buckets = new SpillBucket[getIndex(range.maxHash()) + 1];
    Arrays.setAll(buckets, _ -> new SpillBucket(directory));
  }

  int getBucketCount() {
    return buckets.length;
  }

  int getIndex(long hash) {
    return (int) ((hash - range.minHash()) >>> shift);
  }

  SpillBucket getBucket(int index) {
    return buckets[index];
  }

  HashRange getRange(int index) {
    long minHash = range.minHash() + ((long) index << shift);
    return range.intersectWith(new HashRange(minHash, minHash + (1L << shift) - 1));
  }

  long getRecordCount() {
    return Arrays.stream(buckets).mapToLong(SpillBucket::getRecordCount).sum();
  }

  /** Returns the total length of keys and values. */
  long getRawBytes() {
    return Arrays.stream(buckets).mapToLong(SpillBucket::getSizeBytes).sum()
        - getRecordCount() * SpillRecord.HEADER_BYTES;
  }

  @Override
  public void close() throws IOException {
    for (SpillBucket bucket : buckets) {
      bucket.close();
    }
  }
}

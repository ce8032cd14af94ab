package io.flipstore.partitioner;

import io.flipstore.format.ValueSample;
import io.flipstore.protocol.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Divides a hash range among {@link SpillBucket}s of equal width. Thread-safe. */
public final class BucketSet implements ChunkSink, Closeable {
  private final HashRange range;
  private final int shift;
  private final SpillBucket[] buckets;

  /** Creates at most {@code 2^indexBits} buckets; {@code indexBits} must be positive. */
  public BucketSet(HashRange range, int indexBits, TemporaryDirectory directory) {
    this.range = range;
    shift = Math.max(0, range.getBitWidth() - indexBits);
    buckets = new SpillBucket[getIndex(range.maxHash()) + 1];
    Arrays.setAll(buckets, index -> new SpillBucket(directory));
  }

  @Override
  public int getBucketCount() {
    return buckets.length;
  }

  @Override
  public int getIndex(long hash) {
    return (int) ((hash - range.minHash()) >>> shift);
  }

  @Override
  public void appendChunk(int index, ByteBuffer chunk, int recordCount, boolean mayRetain)
      throws IOException {
    buckets[index].appendChunk(chunk, recordCount, mayRetain);
  }

  SpillBucket getBucket(int index) {
    return buckets[index];
  }

  HashRange getRange(int index) {
    long minHash = range.minHash() + ((long) index << shift);
    return range.intersectWith(new HashRange(minHash, minHash + (1L << shift) - 1));
  }

  public long getRecordCount() {
    return Arrays.stream(buckets).mapToLong(SpillBucket::getRecordCount).sum();
  }

  /** Returns the total length of keys and values. */
  public long getRawBytes() {
    return Arrays.stream(buckets).mapToLong(SpillBucket::getSizeBytes).sum()
        - getRecordCount() * SpillRecord.HEADER_BYTES;
  }

  /** Reads buckets from the lowest hashes on, until the sample is full. */
  public ValueSample readSample(long hashSeed) throws IOException {
    HashFunction hashFunction = new KeyHasher(hashSeed)::hashKey;
    ValueSample sample = new ValueSample();
    for (int index = 0; index < buckets.length && !sample.isFull(); index++) {
      buckets[index].scanRecords(
          (data, offset) -> SpillRecord.offerRecord(hashFunction, data, offset, sample));
    }
    return sample;
  }

  @Override
  public void close() throws IOException {
    for (SpillBucket bucket : buckets) {
      bucket.close();
    }
  }
}

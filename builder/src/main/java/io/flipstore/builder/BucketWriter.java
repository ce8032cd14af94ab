package io.flipstore.builder;

import java.io.IOException;
import java.util.Arrays;

/** One thread's write buffers, one for each bucket of a {@link BucketSet}. */
final class BucketWriter {
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 64 * 1024;
  private static final int GROWTH_FACTOR = 16;
  private static final byte[] EMPTY_CHUNK = new byte[0];

  private final BucketSet buckets;
  private final int chunkBytes;
  private final byte[][] chunks;
  private final int[] lengths;
  private final int[] recordCounts;

  BucketWriter(BucketSet buckets, long memoryBytes) {
    this.buckets = buckets;
    int bucketCount = buckets.getBucketCount();
    chunkBytes = Math.clamp(memoryBytes / bucketCount, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    chunks = new byte[bucketCount][];
    Arrays.fill(chunks, EMPTY_CHUNK);
    lengths = new int[bucketCount];
    recordCounts = new int[bucketCount];
  }

  void addRecord(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength)
      throws IOException {
    int index = buckets.getIndex(hash);
    int recordLength = SpillRecord.HEADER_BYTES + keyLength + valueLength;
    if (lengths[index] + recordLength > chunks[index].length) {
      reserveSpace(index, recordLength);
    }
    byte[] chunk = chunks[index];
    int offset = lengths[index];
    SpillRecord.writeHeader(chunk, offset, keyLength, valueLength);
    System.arraycopy(key, keyOffset, chunk, offset + SpillRecord.HEADER_BYTES, keyLength);
    System.arraycopy(value, valueOffset, chunk, offset + recordLength - valueLength, valueLength);
    lengths[index] = offset + recordLength;
    recordCounts[index]++;
    if (recordLength > chunkBytes) {
      flushChunk(index, false);
      chunks[index] = EMPTY_CHUNK;
    }
  }

  /** Adds the {@link SpillRecord} at {@code offset}. */
  void copyRecord(long hash, byte[] data, int offset) throws IOException {
    int keyOffset = offset + SpillRecord.HEADER_BYTES;
    int keyLength = SpillRecord.getKeyLength(data, offset);
    int valueLength = SpillRecord.getValueLength(data, offset);
    addRecord(hash, data, keyOffset, keyLength, data, keyOffset + keyLength, valueLength);
  }

  /** Transfers the buffered records to the buckets. */
  void finish() throws IOException {
    for (int index = 0; index < chunks.length; index++) {
      flushChunk(index, true);
      chunks[index] = EMPTY_CHUNK;
    }
  }

  /** Chunks grow on demand, so that a small build allocates little. */
  private void reserveSpace(int index, int recordLength) throws IOException {
    if (lengths[index] + recordLength > chunkBytes) {
      flushChunk(index, false);
    }
    int requiredBytes = lengths[index] + recordLength;
    if (requiredBytes > chunks[index].length) {
      int grownBytes =
          Math.clamp((long) chunks[index].length * GROWTH_FACTOR, MIN_CHUNK_BYTES, chunkBytes);
      chunks[index] = Arrays.copyOf(chunks[index], Math.max(requiredBytes, grownBytes));
    }
  }

  private void flushChunk(int index, boolean isLast) throws IOException {
    if (recordCounts[index] > 0) {
      buckets
          .getBucket(index)
          .appendChunk(chunks[index], lengths[index], recordCounts[index], isLast);
      lengths[index] = 0;
      recordCounts[index] = 0;
    }
  }
}

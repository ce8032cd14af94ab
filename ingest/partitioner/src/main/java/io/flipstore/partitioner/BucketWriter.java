package io.flipstore.partitioner;

import io.flipstore.input.RecordSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One thread's write buffers (chunks), one for each bucket of a {@link ChunkSink}.
 *
 * <p>Appending to a chunk is nearly always a cache miss. So records are first collected in a batch
 * that fits the L1 cache, and the misses of a whole batch overlap.
 */
public final class BucketWriter implements RecordSink {
  private static final int BATCH_BYTES = 8 * 1024;
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 64 * 1024;
  private static final int GROWTH_FACTOR = 16;
  private static final byte[] EMPTY_CHUNK = new byte[0];

  private final ChunkSink buckets;
  private final HashFunction hashFunction;
  private final RecordTotals totals = new RecordTotals();
  private final int chunkBytes;
  private final byte[][] chunks;
  private final int[] lengths;
  private final int[] recordCounts;

  private final byte[] batch = new byte[BATCH_BYTES];
  private final int[] batchOffsets = new int[BATCH_BYTES / SpillRecord.HEADER_BYTES + 1];
  private final int[] batchBuckets = new int[batchOffsets.length];
  private int batchCount;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private int prefetchedByteSum;

  public BucketWriter(ChunkSink buckets, HashFunction hashFunction, long memoryBytes) {
    this.buckets = buckets;
    this.hashFunction = hashFunction;
    int bucketCount = buckets.getBucketCount();
    chunkBytes =
        (int) Math.max(MIN_CHUNK_BYTES, Math.min(memoryBytes / bucketCount, MAX_CHUNK_BYTES));
    chunks = new byte[bucketCount][];
    Arrays.fill(chunks, EMPTY_CHUNK);
    lengths = new int[bucketCount];
    recordCounts = new int[bucketCount];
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
    addRecord(key, keyOffset, keyLength, value, valueOffset, valueLength);
  }

  public void addRecord(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength)
      throws IOException {
    int length = SpillRecord.HEADER_BYTES + keyLength + valueLength;
    if (batchOffsets[batchCount] + length > BATCH_BYTES) {
      flushBatch();
    }
    boolean isBatched = length <= BATCH_BYTES;
    byte[] data = isBatched ? batch : new byte[length];
    int offset = batchOffsets[batchCount];
    SpillRecord.writeHeader(data, offset, keyLength, valueLength);
    System.arraycopy(key, keyOffset, data, offset + SpillRecord.HEADER_BYTES, keyLength);
    System.arraycopy(value, valueOffset, data, offset + length - valueLength, valueLength);
    if (isBatched) {
      batchOffsets[++batchCount] = offset + length;
    } else {
      appendRecord(findBucket(data, 0), data, 0, length);
    }
  }

  /** Adds the {@link SpillRecord} at {@code offset}, without batching. */
  void copyRecord(long hash, byte[] data, int offset) throws IOException {
    appendRecord(buckets.getIndex(hash), data, offset, SpillRecord.getLength(data, offset));
  }

  /** Transfers the buffered records to the buckets. */
  public void finish() throws IOException {
    flushBatch();
    for (int index = 0; index < chunks.length; index++) {
      flushChunk(index, true);
      chunks[index] = EMPTY_CHUNK;
    }
  }

  /** Returns the totals of the records of {@link #addRecord}, once {@link #finish} has run. */
  public RecordTotals getTotals() {
    return totals;
  }

  private int findBucket(byte[] data, int offset) {
    long hash = SpillRecord.hashKey(hashFunction, data, offset);
    totals.addRecord(hash, SpillRecord.getLength(data, offset) - SpillRecord.HEADER_BYTES);
    return buckets.getIndex(hash);
  }

  private void flushBatch() throws IOException {
    for (int record = 0; record < batchCount; record++) {
      batchBuckets[record] = findBucket(batch, batchOffsets[record]);
    }
    prefetchDestinations();
    for (int record = 0; record < batchCount; record++) {
      int offset = batchOffsets[record];
      appendRecord(batchBuckets[record], batch, offset, batchOffsets[record + 1] - offset);
    }
    batchCount = 0;
  }

  private void prefetchDestinations() {
    int sum = 0;
    for (int record = 0; record < batchCount; record++) {
      byte[] chunk = chunks[batchBuckets[record]];
      int end = lengths[batchBuckets[record]] + batchOffsets[record + 1] - batchOffsets[record];
      sum += end < chunk.length ? chunk[end] : 0;
    }
    prefetchedByteSum = sum;
  }

  private void appendRecord(int index, byte[] data, int offset, int length) throws IOException {
    if (lengths[index] + length > chunks[index].length) {
      if (length > chunkBytes) {
        buckets.appendChunk(index, ByteBuffer.wrap(data, offset, length), 1, false);
        return;
      }
      reserveSpace(index, length);
    }
    System.arraycopy(data, offset, chunks[index], lengths[index], length);
    lengths[index] += length;
    recordCounts[index]++;
  }

  /** Chunks grow on demand, so that a small build allocates little. */
  private void reserveSpace(int index, int recordLength) throws IOException {
    if (lengths[index] + recordLength > chunkBytes) {
      flushChunk(index, false);
    }
    int requiredBytes = lengths[index] + recordLength;
    if (requiredBytes > chunks[index].length) {
      int grownBytes =
          Math.max(MIN_CHUNK_BYTES, Math.min(chunks[index].length * GROWTH_FACTOR, chunkBytes));
      chunks[index] = Arrays.copyOf(chunks[index], Math.max(requiredBytes, grownBytes));
    }
  }

  private void flushChunk(int index, boolean isLast) throws IOException {
    if (recordCounts[index] > 0) {
      ByteBuffer chunk = ByteBuffer.wrap(chunks[index], 0, lengths[index]);
      buckets.appendChunk(index, chunk, recordCounts[index], isLast);
      lengths[index] = 0;
      recordCounts[index] = 0;
    }
  }
}

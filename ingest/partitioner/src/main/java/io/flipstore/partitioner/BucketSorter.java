package io.flipstore.partitioner;

import java.io.IOException;
import java.util.Arrays;

/**
 * Sorts one bucket in memory by hash, then by key. It sorts 64-bit entries, the 33 leading hash
 * bits that vary above a 31-bit record offset, and never moves a record. Not thread-safe.
 */
final class BucketSorter {
  static final long MAX_MEMORY_BYTES = 1 << 30;

  private static final int OFFSET_BITS = 31;

  private static final int PREFETCH_RECORDS = 64;
  private static final int CACHE_LINE_BYTES = 64;

  /** The processor's own prefetcher follows the rest of a longer record. */
  private static final int MAX_PREFETCH_BYTES = 1024;

  private final HashFunction hashFunction;

  private byte[] data = new byte[0];
  private long[] entries = new long[0];

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private int prefetchedByteSum;

  BucketSorter(HashFunction hashFunction) {
    this.hashFunction = hashFunction;
  }

  static long estimateMemoryBytes(SpillBucket bucket) {
    return bucket.getSizeBytes() + bucket.getRecordCount() * Long.BYTES;
  }

  /** Passes the bucket's records within {@code range} to {@code consumer}, in order. */
  void sortBucket(SpillBucket bucket, HashRange range, SpillRecord.Consumer consumer)
      throws IOException {
    int count = loadEntries(bucket, range);
    Arrays.sort(entries, 0, count);
    sortTies(count);
    for (int start = 0; start < count; start += PREFETCH_RECORDS) {
      int end = Math.min(count, start + PREFETCH_RECORDS);
      prefetchRecords(start, end);
      for (int index = start; index < end; index++) {
        consumer.acceptRecord(data, getOffset(entries[index]));
      }
    }
  }

  private int loadEntries(SpillBucket bucket, HashRange range) throws IOException {
    int sizeBytes = Math.toIntExact(bucket.getSizeBytes());
    ensureCapacity(sizeBytes, Math.toIntExact(bucket.getRecordCount()));
    bucket.readAllRecords(data);
    int shift = Long.SIZE - range.getBitWidth();
    int count = 0;
    for (int offset = 0; offset < sizeBytes; offset += SpillRecord.getLength(data, offset)) {
      long hash = SpillRecord.hashKey(hashFunction, data, offset);
      if (range.contains(hash)) {
        long prefix = ((hash - range.minHash()) << shift) >>> OFFSET_BITS;
        entries[count++] = ((prefix << OFFSET_BITS) | offset) ^ Long.MIN_VALUE;
      }
    }
    return count;
  }

  /** Buckets have nearly equal sizes, so a small margin avoids repeated allocation. */
  private void ensureCapacity(int sizeBytes, int recordCount) {
    if (data.length < sizeBytes) {
      data = new byte[sizeBytes + sizeBytes / 32];
    }
    if (entries.length < recordCount) {
      entries = new long[recordCount + recordCount / 32];
    }
  }

  private void sortTies(int count) {
    int start = 0;
    for (int end = 1; end <= count; end++) {
      if (end == count || (entries[start] ^ entries[end]) >>> OFFSET_BITS != 0) {
        if (end - start > 1) {
          sortByRecord(start, end);
        }
        start = end;
      }
    }
  }

  private void sortByRecord(int start, int end) {
    Integer[] offsets = new Integer[end - start];
    Arrays.setAll(offsets, index -> getOffset(entries[start + index]));
    Arrays.sort(offsets, this::compareRecords);
    for (int index = start; index < end; index++) {
      entries[index] = offsets[index - start];
    }
  }

  private int compareRecords(int firstOffset, int secondOffset) {
    int order =
        Long.compareUnsigned(
            SpillRecord.hashKey(hashFunction, data, firstOffset),
            SpillRecord.hashKey(hashFunction, data, secondOffset));
    return order != 0 ? order : SpillRecord.compareKeys(data, firstOffset, data, secondOffset);
  }

  /** Loads each cache line of each record in a short loop, so that the cache misses overlap. */
  private void prefetchRecords(int start, int end) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      int offset = getOffset(entries[index]);
      int length = Math.min(SpillRecord.getLength(data, offset), MAX_PREFETCH_BYTES);
      sum += data[offset + length - 1];
      for (int skipped = CACHE_LINE_BYTES; skipped < length; skipped += CACHE_LINE_BYTES) {
        sum += data[offset + skipped];
      }
    }
    prefetchedByteSum = sum;
  }

  private static int getOffset(long entry) {
    return (int) entry & Integer.MAX_VALUE;
  }
}

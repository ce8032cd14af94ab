package io.flipstore.partitioner;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * A distribution sort in bounded memory. Hashes are uniform, so buckets of equal width have equal
 * sizes and need no merge. A bucket that exceeds the memory is distributed again. Not thread-safe.
 */
public final class ExternalSorter {
  private static final int REDISTRIBUTION_INDEX_BITS = 6;

  /** Redistribution nests up to 9 levels deep, but only one level has write buffers at a time. */
  private static final long REDISTRIBUTION_BUFFER_BYTES = 2 << 20;

  private final HashFunction hashFunction;
  private final long memoryBytes;
  private final TemporaryDirectory directory;
  private final BucketSorter bucketSorter;

  public ExternalSorter(HashFunction hashFunction, long memoryBytes, TemporaryDirectory directory) {
    this.hashFunction = hashFunction;
    this.memoryBytes = Math.min(memoryBytes, BucketSorter.MAX_MEMORY_BYTES);
    this.directory = directory;
    bucketSorter = new BucketSorter(hashFunction);
  }

  /**
   * Passes the records within {@code range} to {@code consumer}, ordered by hash and key, and
   * closes the buckets that the range covers entirely. Repeats of a key may be omitted, but a key
   * with different values keeps at least two of them.
   */
  public void sortRange(BucketSet buckets, HashRange range, SpillRecord.Consumer consumer)
      throws IOException {
    int lastIndex = buckets.getIndex(range.maxHash());
    for (int index = buckets.getIndex(range.minHash()); index <= lastIndex; index++) {
      Interrupts.checkInterrupt();
      sortBucket(buckets.getBucket(index), buckets.getRange(index), range, consumer);
    }
  }

  private void sortBucket(
      SpillBucket bucket,
      HashRange bucketRange,
      HashRange requestedRange,
      SpillRecord.Consumer consumer)
      throws IOException {
    HashRange range = bucketRange.intersectWith(requestedRange);
    if (BucketSorter.estimateMemoryBytes(bucket) <= memoryBytes || bucket.getRecordCount() == 1) {
      bucketSorter.sortBucket(bucket, range, consumer);
    } else if (bucketRange.getBitWidth() == 0) {
      collapseDuplicates(bucket, consumer);
    } else {
      try (BucketSet parts = new BucketSet(range, REDISTRIBUTION_INDEX_BITS, directory)) {
        redistributeRecords(bucket, range, parts);
        sortRange(parts, range, consumer);
      }
    }
    if (range.equals(bucketRange)) {
      bucket.close();
    }
  }

  private void redistributeRecords(SpillBucket bucket, HashRange range, BucketSet parts)
      throws IOException {
    BucketWriter writer = new BucketWriter(parts, hashFunction, REDISTRIBUTION_BUFFER_BYTES);
    bucket.scanRecords((data, offset) -> {
      long hash = SpillRecord.hashKey(hashFunction, data, offset);
      if (range.contains(hash)) {
        writer.copyRecord(hash, data, offset);
      }
    });
    writer.finish();
  }

  /** Handles a single hash that exceeds the memory, which means that its few keys are repeated. */
  private static void collapseDuplicates(SpillBucket bucket, SpillRecord.Consumer consumer)
      throws IOException {
    // Maps each key's first record to one with another value, or to itself.
    TreeMap<byte[], byte[]> variants =
        new TreeMap<>((first, second) -> SpillRecord.compareKeys(first, 0, second, 0));
    bucket.scanRecords((data, offset) -> {
      byte[] record =
          Arrays.copyOfRange(data, offset, offset + SpillRecord.getLength(data, offset));
      if (!Arrays.equals(record, variants.floorKey(record))) {
        variants.put(record, record);
      }
    });
    for (Map.Entry<byte[], byte[]> variant : variants.entrySet()) {
      consumer.acceptRecord(variant.getKey(), 0);
      consumer.acceptRecord(variant.getValue(), 0);
    }
  }
}

package io.flipstore.lookup;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative cache of 4 KiB blocks with the record cache's eviction policy. Confined to one
 * event loop.
 */
final class BlockCache {
  static final int BLOCK_BYTES = 4096;
  private static final int WAY_COUNT = 16;
  private static final int MAX_FREQUENCY = 7;
  private static final int INSERTIONS_PER_AGING = 64;

  final ByteBuffer blocks;
  private final @Nullable OpenPartition[] partitions;
  private final long[] ranges;
  private final int[] frequencies;
  private final int[] insertionCounts;

  BlockCache(int capacityBytes) {
    int blockCount = capacityBytes / BLOCK_BYTES;
    blocks = ByteBuffer.allocateDirect(capacityBytes);
    partitions = new OpenPartition[blockCount];
    ranges = new long[blockCount];
    frequencies = new int[blockCount];
    insertionCounts = new int[blockCount / WAY_COUNT];
  }

  /** Returns the block's offset in {@link #blocks}, or -1. */
  int findBlock(OpenPartition partition, long range) {
    int first = getSet(partition, range) * WAY_COUNT;
    for (int slot = first; slot < first + WAY_COUNT; slot++) {
      if (ranges[slot] == range && partition.equals(partitions[slot])) {
        frequencies[slot] = Math.min(MAX_FREQUENCY, frequencies[slot] + 1);
        return slot * BLOCK_BYTES;
      }
    }
    return -1;
  }

  void putBlock(OpenPartition partition, long range, ByteBuffer data) {
    if (findBlock(partition, range) >= 0) {
      return;
    }
    int set = getSet(partition, range);
    int insertionCount = insertionCounts[set]++ % INSERTIONS_PER_AGING;
    int victim = set * WAY_COUNT + insertionCount % WAY_COUNT;
    for (int slot = set * WAY_COUNT; slot < (set + 1) * WAY_COUNT; slot++) {
      frequencies[slot] = Math.max(0, frequencies[slot] - (insertionCount == 0 ? 1 : 0));
      victim = frequencies[slot] < frequencies[victim] ? slot : victim;
    }
    partitions[victim] = partition;
    ranges[victim] = range;
    frequencies[victim] = 0;
    blocks.put(victim * BLOCK_BYTES, data, 0, BLOCK_BYTES);
  }

  private int getSet(OpenPartition partition, long range) {
    return (int)
        ((((range + partition.hashCode()) * 0x9E3779B97F4A7C15L) >>> 33) % insertionCounts.length);
  }
}

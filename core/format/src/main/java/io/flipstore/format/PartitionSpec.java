package io.flipstore.format;

import io.flipstore.protocol.BuildId;

/** Identifies one partition of one build, and its range of unsigned key hashes. */
public record PartitionSpec(BuildId buildId, long hashSeed, int partition, int partitionCount) {
  public PartitionSpec {
    PartitionCounts.checkCount(partitionCount);
    if (partition < 0 || partition >= partitionCount) {
      throw new IllegalArgumentException(
          "Invalid partition " + partition + ": expected 0 to " + (partitionCount - 1));
    }
  }

  /** Returns the lowest hash of the partition. */
  public long getMinHash() {
    return getRangeStart(partition);
  }

  /** Returns the highest hash of the partition, inclusive. */
  public long getMaxHash() {
    return getRangeStart(partition + 1L) - 1;
  }

  private long getRangeStart(long index) {
    return (((index << 32) + partitionCount - 1) / partitionCount) << 32;
  }
}

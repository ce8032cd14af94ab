package io.flipstore.partitioner;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionSpec;

/** A non-empty range of unsigned hashes; both bounds are inclusive. */
public record HashRange(long minHash, long maxHash) {
  public static final HashRange ALL = new HashRange(0, -1);

  public static HashRange ofPartition(Manifest manifest, int partition) {
    PartitionSpec spec =
        new PartitionSpec(
            manifest.buildId(), manifest.hashSeed(), partition, manifest.getPartitionCount());
    return new HashRange(spec.getMinHash(), spec.getMaxHash());
  }

  public boolean contains(long hash) {
    return Long.compareUnsigned(hash - minHash, maxHash - minHash) <= 0;
  }

  /** Returns the number of bits that hold any hash of the range minus {@code minHash}. */
  public int getBitWidth() {
    return Long.SIZE - Long.numberOfLeadingZeros(maxHash - minHash);
  }

  /** Returns the part of this range within {@code other}, which must overlap it. */
  public HashRange intersectWith(HashRange other) {
    return new HashRange(
        contains(other.minHash) ? other.minHash : minHash,
        contains(other.maxHash) ? other.maxHash : maxHash);
  }
}

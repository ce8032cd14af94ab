package io.flipstore.format;

/**
 * Maps the hashes of one partition to non-negative 31-bit positions, preserving their order. The
 * block index and the restart points store positions, so their precision does not depend on the
 * partition count.
 */
record PositionMapper(long minHash, int shift) {
  PositionMapper(PartitionSpec spec) {
    this(spec.getMinHash(), 34 - Bytes.getBitWidth(spec.partitionCount()));
  }

  int getPosition(long hash) {
    return (int) ((hash - minHash) >>> shift) & Integer.MAX_VALUE;
  }
}

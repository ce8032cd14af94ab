package io.flipstore.format;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Computes CRC32C over buffer ranges without allocating. Not thread-safe. */
final class Checksummer {
  private final CRC32C checksum = new CRC32C();
  private final byte[] blockIdentity = new byte[2 * Long.BYTES];

  int checksumRange(ByteBuffer buffer, int offset, int length) {
    checksum.reset();
    return updateChecksum(buffer, offset, length);
  }

  /** Also covers the block's identity, so that a stale or misplaced block fails verification. */
  int checksumBlock(PartitionSpec spec, int blockNumber, ByteBuffer buffer, int blockOffset) {
    Bytes.putLong(blockIdentity, 0, spec.buildId().value());
    Bytes.putLong(blockIdentity, Long.BYTES, ((long) blockNumber << 32) | spec.partition());
    checksum.reset();
    checksum.update(blockIdentity, 0, blockIdentity.length);
    return updateChecksum(buffer, blockOffset, BlockLayout.CHECKSUM_OFFSET);
  }

  void verifyBlock(PartitionIndex index, int blockNumber, ByteBuffer data, int blockOffset)
      throws CorruptFileException {
    int actual = checksumBlock(index.getSpec(), blockNumber, data, blockOffset);
    int expected = Bytes.getInt(data, blockOffset + BlockLayout.CHECKSUM_OFFSET);
    if (actual != expected) {
      throw CorruptFileException.forChecksum(
          index.getFileName(), "block " + blockNumber, expected, actual);
    }
  }

  void verifyExtent(PartitionIndex index, Extent extent, ByteBuffer data, int offset)
      throws CorruptFileException {
    int actual = checksumRange(data, offset, extent.getLength());
    if (actual != extent.getChecksum()) {
      String part = "the extent at offset " + extent.getFileOffset();
      throw CorruptFileException.forChecksum(
          index.getFileName(), part, extent.getChecksum(), actual);
    }
  }

  private int updateChecksum(ByteBuffer buffer, int offset, int length) {
    int position = buffer.position();
    int limit = buffer.limit();
    checksum.update(buffer.limit(offset + length).position(offset));
    buffer.limit(limit).position(position);
    return (int) checksum.getValue();
  }
}

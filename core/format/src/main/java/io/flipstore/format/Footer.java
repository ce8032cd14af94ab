package io.flipstore.format;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The last 64 bytes of a partition file. The magic number, format version and footer checksum keep
 * their offsets in every format version.
 *
 * <pre>
 *  0 magic "FLIPPART"      8 format version u32   12 build id u64       20 hash seed u64
 * 28 partition u32        32 partition count u32  36 record count u64   44 block count u32
 * 48 index offset u64     56 index CRC32C u32     60 footer CRC32C u32
 * </pre>
 *
 * @param indexChecksum covers every byte from {@code indexOffset} to the footer
 */
record Footer(
    int formatVersion,
    PartitionSpec spec,
    long recordCount,
    int blockCount,
    long indexOffset,
    int indexChecksum) {
  static final int BYTES = 64;
  static final int CHECKSUM_OFFSET = 60;
  private static final long MAGIC = 0x5452_4150_5049_4C46L;

  ByteBuffer toBuffer() {
    ByteBuffer buffer =
        Bytes.allocateBuffer(BYTES)
            .putLong(MAGIC)
            .putInt(formatVersion)
            .putLong(spec.buildId().value())
            .putLong(spec.hashSeed())
            .putInt(spec.partition())
            .putInt(spec.partitionCount())
            .putLong(recordCount)
            .putInt(blockCount)
            .putLong(indexOffset)
            .putInt(indexChecksum);
    return buffer.putInt(computeChecksum(buffer)).flip();
  }

  /** Verifies and parses a little-endian buffer that holds exactly the footer. */
  static Footer readFrom(ByteBuffer buffer, String fileName) throws IOException {
    long magic = buffer.getLong();
    if (magic != MAGIC) {
      throw new CorruptFileException(
          fileName, "magic number", Long.toHexString(MAGIC), Long.toHexString(magic));
    }
    int expected = buffer.getInt(CHECKSUM_OFFSET);
    int actual = computeChecksum(buffer);
    if (actual != expected) {
      throw CorruptFileException.forChecksum(fileName, "the footer", expected, actual);
    }
    int formatVersion =
        UnsupportedFormatException.checkVersion(
            fileName, Integer.toUnsignedLong(buffer.getInt()), Manifest.DICTIONARY_FORMAT_VERSION);
    PartitionSpec spec =
        new PartitionSpec(
            new BuildId(buffer.getLong()), buffer.getLong(), buffer.getInt(), buffer.getInt());
    return new Footer(
        formatVersion, spec, buffer.getLong(), buffer.getInt(), buffer.getLong(), buffer.getInt());
  }

  long getBlockBytes() {
    return (long) blockCount * BlockLayout.BLOCK_BYTES;
  }

  private static int computeChecksum(ByteBuffer buffer) {
    return new Checksummer().checksumRange(buffer, 0, CHECKSUM_OFFSET);
  }
}

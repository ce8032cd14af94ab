package io.flipstore.format;

import java.nio.ByteBuffer;

/**
 * Locates all out-of-line records of one key hash. Immutable.
 *
 * <pre>
 * reference  offset from the end of the last block u64, length u32, CRC32C u32
 * extent     one or more of: flags u16, key length u16, value length u32, raw key, value
 * </pre>
 */
public final class Extent {
  static final int SERIALIZED_BYTES = 2 * Long.BYTES;
  static final int MAX_BYTES = 128 << 20;

  static final int FLAGS_OFFSET = 0;
  static final int KEY_LENGTH_OFFSET = 2;
  static final int VALUE_LENGTH_OFFSET = 4;
  static final int KEY_OFFSET = 8;

  private final long fileOffset;
  private final int length;
  private final int checksum;

  private Extent(long fileOffset, int length, int checksum) {
    this.fileOffset = fileOffset;
    this.length = length;
    this.checksum = checksum;
  }

  static void writeReference(
      long extentOffset, int length, int checksum, byte[] destination, int offset) {
    Bytes.putLong(destination, offset, extentOffset);
    Bytes.putLong(destination, offset + Long.BYTES, ((long) checksum << 32) | length);
  }

  static Extent readReference(PartitionIndex index, ByteBuffer source, int offset)
      throws CorruptFileException {
    long extentOffset = Bytes.getLong(source, offset);
    long lengthAndChecksum = Bytes.getLong(source, offset + Long.BYTES);
    int length = (int) lengthAndChecksum;
    long sectionBytes = index.getOutOfLineBytes();
    if (length <= 0
        || length > MAX_BYTES
        || extentOffset < 0
        || extentOffset > sectionBytes - length) {
      throw new CorruptFileException(
          index.getFileName(),
          "extent of %d bytes at offset %d is invalid for an out-of-line section of %d bytes"
              .formatted(length, extentOffset, sectionBytes));
    }
    return new Extent(
        index.getBlockBytes() + extentOffset, length, (int) (lengthAndChecksum >>> 32));
  }

  /** Returns the aligned file offset to read from. */
  public long getReadOffset() {
    return BlockLayout.alignDown(fileOffset);
  }

  /** Returns the aligned number of bytes to read. */
  public int getReadLength() {
    return (int) (BlockLayout.alignUp(fileOffset + length + Bytes.PADDING) - getReadOffset());
  }

  long getFileOffset() {
    return fileOffset;
  }

  int getLength() {
    return length;
  }

  int getChecksum() {
    return checksum;
  }
}

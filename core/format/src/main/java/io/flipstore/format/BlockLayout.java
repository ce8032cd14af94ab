package io.flipstore.format;

/**
 * The offsets of a block, shared by the writer and the searcher. Integers are little-endian.
 *
 * <pre>
 * 0                                                4084          4086      4092     4096
 * +----------------+-------------+---------+-------+-------------+---------+--------+
 * | restart points | descriptors | records | zeros | record count| columns | CRC32C |
 * +----------------+-------------+---------+-------+-------------+---------+--------+
 * restart point  position u32, offset in records u16; for records 32, 64, ...
 * descriptor     flags, key length, value length; each minus its column's minimum, bit-packed
 * column         u16: minimum * 16 + bit width; for flags, key length and value length
 * record         key, value; an out-of-line record has its hash and an {@link Extent} instead
 * </pre>
 */
final class BlockLayout {
  static final int BLOCK_BYTES = 4096;
  static final int MAX_BLOCK_COUNT = 1 << 24;

  /** Bounds the one read that covers colliding hashes. */
  static final int MAX_RANGE_BLOCKS = 4096;

  static final int CHECKSUM_OFFSET = BLOCK_BYTES - Integer.BYTES;
  static final int VALUE_COLUMN_OFFSET = CHECKSUM_OFFSET - Short.BYTES;
  static final int KEY_COLUMN_OFFSET = VALUE_COLUMN_OFFSET - Short.BYTES;
  static final int FLAGS_COLUMN_OFFSET = KEY_COLUMN_OFFSET - Short.BYTES;
  static final int RECORD_COUNT_OFFSET = FLAGS_COLUMN_OFFSET - Short.BYTES;
  static final int PAYLOAD_BYTES = RECORD_COUNT_OFFSET;

  static final int RESTART_INTERVAL = 32;
  static final int RESTART_RECORD_OFFSET = Integer.BYTES;
  static final int RESTART_BYTES = RESTART_RECORD_OFFSET + Short.BYTES;

  static final int FLAG_KEY_PACKED = 1;

  /** By the alphabet, or by the dictionary. The value length is then that of the stored bytes. */
  static final int FLAG_VALUE_PACKED = 2;

  static final int FLAG_OUT_OF_LINE = 4;

  /** A longer key plus value is stored out of line, so a block is at least three quarters full. */
  static final int MAX_INLINE_BYTES = 1024;

  static final int REFERENCE_BYTES = Long.BYTES + Extent.SERIALIZED_BYTES;

  private static final int COLUMN_WIDTH_BITS = 4;

  private BlockLayout() {}

  static int getRestartCount(int recordCount) {
    return (recordCount - 1) / RESTART_INTERVAL;
  }

  /** Returns the offset of restart point {@code restart}; the first stored one is number 1. */
  static int getRestartOffset(int restart) {
    return (restart - 1) * RESTART_BYTES;
  }

  static int getDescriptorsOffset(int recordCount) {
    return getRestartCount(recordCount) * RESTART_BYTES;
  }

  static int getRecordsOffset(int recordCount, int descriptorBits) {
    return getDescriptorsOffset(recordCount) + ((recordCount * descriptorBits + 7) >>> 3);
  }

  static int encodeColumn(int minimum, int bitWidth) {
    return (minimum << COLUMN_WIDTH_BITS) | bitWidth;
  }

  static int getColumnWidth(int column) {
    return column & ((1 << COLUMN_WIDTH_BITS) - 1);
  }

  /** Returns the value of {@code column} that the lowest bits of {@code bits} hold. */
  static int getColumnValue(int column, long bits) {
    return (column >>> COLUMN_WIDTH_BITS) + ((int) bits & ((1 << getColumnWidth(column)) - 1));
  }

  static long alignDown(long offset) {
    return offset & -BLOCK_BYTES;
  }

  static long alignUp(long offset) {
    return alignDown(offset + BLOCK_BYTES - 1);
  }
}

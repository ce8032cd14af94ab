package io.flipstore.format;

/**
 * The layout of a patch, which turns a base partition file into a target file. Both files are
 * traversed once, from start to end. Integers are little-endian.
 *
 * <pre>
 * +--------+--------------+---------------------------------+
 * | header | instructions | CRC32C u32 of all earlier bytes |
 * +--------+--------------+---------------------------------+
 * header        0 magic "FLIPPTCH"    8 format version u32   12 partition u32
 *              16 build id u64       24 base build id u64    32 target size u64
 * instruction  varint: copy length * 8 + has length * 4 + edit; varint: edit length, if it has one;
 *              the new bytes of a REPLACE or INSERT
 * </pre>
 *
 * <p>An instruction copies bytes from the base and then makes one edit. An edit without a length
 * has that of the previous edit of its kind. The instructions end when the target is complete.
 */
final class PatchLayout {
  static final long MAGIC = 0x4843_5450_5049_4C46L;

  static final int VERSION_OFFSET = 8;
  static final int HEADER_BYTES = 40;

  /** Writes new bytes, and skips as many bytes of the base. */
  static final int REPLACE = 0;

  /** Writes new bytes. */
  static final int INSERT = 1;

  /** Skips bytes of the base. */
  static final int SKIP = 2;

  /** Writes zeros. */
  static final int ZEROS = 3;

  static final int EDIT_KIND_COUNT = 4;
  static final int FLAG_HAS_LENGTH = 4;
  static final int COPY_LENGTH_SHIFT = 3;

  /** A varint has 7 bits per byte, lowest first, and at most 63 bits. */
  static final int MAX_VARINT_BYTES = 9;

  private PatchLayout() {}

  static byte[] encodeHeader(PatchSpec spec) {
    return Bytes.allocateBuffer(HEADER_BYTES)
        .putLong(MAGIC)
        .putInt(Manifest.FORMAT_VERSION)
        .putInt(spec.partition())
        .putLong(spec.buildId().value())
        .putLong(spec.baseBuildId().value())
        .putLong(spec.targetBytes())
        .array();
  }
}

package io.flipstore.input;

import io.flipstore.input.row.Header;
import org.jspecify.annotations.Nullable;

/**
 * What the trailing zero bytes in a fixed-length binary column of fastparquet mean. It pads shorter
 * values with them, and records no length.
 */
public enum ZeroPadding {
  /** They are data, as in a digest. */
  KEEP,
  /** They are padding. */
  REMOVE;

  /** Returns whether a Parquet footer's {@code createdBy} names a writer that pads. */
  public static boolean isPaddingWriter(@Nullable String createdBy) {
    return createdBy != null && createdBy.startsWith("fastparquet");
  }

  /** Returns {@code length} less the trailing zero bytes of the value at {@code offset}. */
  public static int getUnpaddedLength(byte[] buffer, int offset, int length) {
    int end = offset + length;
    while (end > offset && buffer[end - 1] == 0) {
      end--;
    }
    return end - offset;
  }

  /**
   * Returns how many bytes to store of a value of {@code column}.
   *
   * @throws IllegalArgumentException if {@code mode} is null and the value ends in a zero byte
   */
  public static int getStoredLength(
      @Nullable ZeroPadding mode, String column, byte[] buffer, int offset, int length) {
    int storedLength = mode == KEEP ? length : getUnpaddedLength(buffer, offset, length);
    if (mode == null && storedLength < length) {
      throw new IllegalArgumentException(
          "a value of column "
              + Header.quoteName(column)
              + " ends in a zero byte, which may be fastparquet's padding. Pass --zero-padding remove if the values have different lengths, or --zero-padding keep if all have "
              + length
              + " bytes, as digests do");
    }
    return storedLength;
  }
}

package io.flipstore.input.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches byte arrays eight bytes at a time. */
public final class ByteSearch {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteSearch() {}

  /** Returns the index of the first CR, LF or {@code target} in the range, or {@code end}. */
  public static int findLineBreakOr(byte target, byte[] array, int start, int end) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = (long) WORDS.get(array, index);
      long matches =
          matchEqual(word, target & 0xff) | matchEqual(word, '\n') | matchEqual(word, '\r');
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < end && array[index] != target && array[index] != '\n' && array[index] != '\r') {
      index++;
    }
    return index;
  }

  /** Returns the index of the first {@code target} in the range, or {@code end}. */
  public static int findByte(byte target, byte[] array, int start, int end) {
    int index = start;
    while (index <= end - Long.BYTES
        && matchEqual((long) WORDS.get(array, index), target & 0xff) == 0) {
      index += Long.BYTES;
    }
    while (index < end && array[index] != target) {
      index++;
    }
    return index;
  }

  /** Returns the index of the first byte that a JSON string must escape, or {@code end}. */
  static int findJsonEscape(byte[] array, int start, int end) {
    int index = start;
    // Most fields are short, so a word may extend past the end.
    for (; index < end && index <= array.length - Long.BYTES; index += Long.BYTES) {
      long word = (long) WORDS.get(array, index);
      long matches = matchEqual(word, '"') | matchEqual(word, '\\') | matchLess(word, ' ');
      if (matches != 0) {
        return Math.min(end, index + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
      }
    }
    while (index < end
        && array[index] != '"'
        && array[index] != '\\'
        && (array[index] & 0xff) >= ' ') {
      index++;
    }
    return Math.min(end, index);
  }

  private static long matchEqual(long word, int value) {
    return matchLess(word ^ (LOW_BITS * value), 1);
  }

  // A borrow can mark bytes after the first match, so only the lowest set bit is exact.
  private static long matchLess(long word, int bound) {
    return (word - LOW_BITS * bound) & ~word & HIGH_BITS;
  }
}

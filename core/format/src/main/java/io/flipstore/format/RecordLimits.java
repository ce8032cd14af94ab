package io.flipstore.format;

import io.flipstore.protocol.Limits;

/** Throws {@link IllegalArgumentException} for keys and values that exceed {@link Limits}. */
public final class RecordLimits {
  private RecordLimits() {}

  public static void checkLengths(int keyLength, int valueLength) {
    checkKeyLength(keyLength);
    checkLength("Value", valueLength, Limits.MAX_VALUE_BYTES);
  }

  static void checkKeyLength(int keyLength) {
    checkLength("Key", keyLength, Limits.MAX_KEY_BYTES);
  }

  private static void checkLength(String field, int length, int maxLength) {
    if (length > maxLength) {
      throw new IllegalArgumentException(
          field + " length is " + length + " bytes, expected at most " + maxLength);
    }
  }
}

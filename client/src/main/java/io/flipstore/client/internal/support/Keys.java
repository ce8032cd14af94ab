package io.flipstore.client.internal.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.Limits;

/** Converts the keys of API calls to the bytes that servers receive. */
public final class Keys {
  private Keys() {}

  /**
   * Returns {@code key} in UTF-8.
   *
   * @throws IllegalArgumentException if {@code key} has an unpaired surrogate, which {@link
   *     String#getBytes} would replace with '?' and so turn into a different key
   */
  public static byte[] encodeKey(String key) {
    for (int index = 0; index < key.length(); ) {
      int codePoint = key.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(
            "A key has an unpaired surrogate at index " + index + ", expected valid Unicode text");
      }
      index += Character.charCount(codePoint);
    }
    return key.getBytes(UTF_8);
  }

  /** Returns the bytes of a {@code byte[]} or {@code String} key, in a new array. */
  public static byte[] copyKey(Object key) {
    if (key instanceof byte[] bytes) {
      return checkKeyLength(bytes).clone();
    }
    if (key instanceof String text) {
      return checkKeyLength(encodeKey(text));
    }
    String type = key == null ? "null" : key.getClass().getName();
    throw new IllegalArgumentException("A key has type " + type + ", expected byte[] or String");
  }

  private static byte[] checkKeyLength(byte[] key) {
    if (key.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "A key has " + key.length + " bytes, expected at most " + Limits.MAX_KEY_BYTES);
    }
    return key;
  }
}

package io.flipstore.builder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Tells text from binary keys and values. */
final class Utf8 {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private Utf8() {}

  /** Returns null if {@code bytes} is not valid UTF-8. */
  static @Nullable String decodeText(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    return text.indexOf(REPLACEMENT_CHARACTER) < 0 || Arrays.equals(text.getBytes(UTF_8), bytes)
        ? text
        : null;
  }
}

package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;

/** One Redis command. Word 0 is its name; the others are its arguments. */
record RespCommand(List<byte[]> words) {
  private static final int WORD_OVERHEAD_BYTES = 32;

  /** Stands for a command that the memory budget had no room for. */
  static final RespCommand REFUSED = new RespCommand(List.of());

  boolean isRefused() {
    return words.isEmpty();
  }

  int getArgumentCount() {
    return words.size() - 1;
  }

  /** Returns the approximate memory that the command occupies. */
  long countBytes() {
    long byteCount = 0;
    for (byte[] word : words) {
      byteCount += WORD_OVERHEAD_BYTES + word.length;
    }
    return byteCount;
  }

  String getText(int index) {
    return new String(words.get(index), UTF_8);
  }

  String getKeyword(int index) {
    return getText(index).toUpperCase(Locale.ROOT);
  }

  void requireArguments(int minCount, int maxCount) {
    if (getArgumentCount() < minCount || getArgumentCount() > maxCount) {
      throw new IllegalArgumentException(
          "wrong number of arguments for '" + getText(0).toLowerCase(Locale.ROOT) + "' command");
    }
  }
}

package io.flipstore.input.text;

import io.flipstore.input.InputException;

/** Detects the zero bytes that a crash or an unfinished copy leaves in place of a file's text. */
final class ZeroFill {
  /** Half of a disk sector, so that a sector is found even if two ranges share it. */
  private static final int MIN_RUN_BYTES = 256;

  /** UTF-32 has up to three zero bytes in a character. */
  private static final int MAX_CHARACTER_ZERO_BYTES = 3;

  private ZeroFill() {}

  static void checkRange(String fileName, byte[] text, int start, int end) throws InputException {
    for (int index = start; index < end; index += MIN_RUN_BYTES) {
      int runEnd = index;
      while (runEnd < end && text[runEnd] == 0) {
        runEnd++;
      }
      if (countTrailingZeros(text, start, runEnd) >= MIN_RUN_BYTES) {
        throw createError(fileName, "has a run of zero bytes", "");
      }
    }
  }

  static void checkLastSplit(String fileName, TextSplit split) throws InputException {
    int zeroCount = countTrailingZeros(split.text(), split.start(), split.end());
    if (zeroCount > 0) {
      throw createError(
          fileName,
          "ends with a zero byte",
          zeroCount > MAX_CHARACTER_ZERO_BYTES
              ? ""
              : ". If it is not UTF-8, name its encoding with --encoding, such as UTF-16LE");
    }
  }

  private static int countTrailingZeros(byte[] text, int start, int end) {
    int index = end;
    while (index > start && text[index - 1] == 0) {
      index--;
    }
    return end - index;
  }

  private static InputException createError(String fileName, String problem, String hint) {
    return new InputException(
        fileName
            + ": the file "
            + problem
            + ", as after a crash or an unfinished copy, so rows may be missing"
            + hint);
  }
}

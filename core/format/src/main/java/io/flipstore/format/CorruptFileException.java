package io.flipstore.format;

import java.io.IOException;

/** A partition file or manifest is damaged, truncated, or not the expected file. */
public final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptFileException(String fileName, String problem) {
    super("Corrupt file " + fileName + ": " + problem);
  }

  public CorruptFileException(String fileName, String field, Object expected, Object actual) {
    this(fileName, field + " is " + actual + ", expected " + expected);
  }

  static CorruptFileException forChecksum(String fileName, String part, int expected, int actual) {
    return new CorruptFileException(
        fileName, "checksum of " + part, "%08x".formatted(expected), "%08x".formatted(actual));
  }
}

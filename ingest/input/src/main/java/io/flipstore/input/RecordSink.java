package io.flipstore.input;

import java.io.IOException;

/** Receives records on one thread. */
@FunctionalInterface
public interface RecordSink {
  /**
   * Receives one record. The arrays are valid only during the call and must not be modified.
   *
   * @param line the 1-based line of a text file or row of a binary file; 0 if unknown
   */
  void acceptRecord(
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength,
      long line)
      throws IOException;

  /** Announces that the following records come from the file {@code fileName}. */
  default void startSplit(String fileName) {}
}

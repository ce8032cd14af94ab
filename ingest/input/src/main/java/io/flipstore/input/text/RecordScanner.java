package io.flipstore.input.text;

/** Finds the boundaries between the records of a text format. Thread-safe. */
@FunctionalInterface
public interface RecordScanner {
  /** The end of the last complete record in a range, and the number of lines before it. */
  record Boundary(int index, int lineCount) {}

  /** Scans from {@code start}, the start of a record. More text may follow {@code end}. */
  Boundary findLastBoundary(byte[] text, int start, int end);
}

package io.flipstore.input.row;

import io.flipstore.input.InputException;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Counts malformed rows and keeps the first few, in any arrival order. Thread-safe. */
public final class MalformedRows {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private record Example(String locationPrefix, long line, String problem) {}

  private final TreeSet<Example> examples =
      new TreeSet<>(Comparator.comparing(Example::locationPrefix).thenComparingLong(Example::line));
  private long rowCount;

  /** Adds a row whose location is {@code locationPrefix} followed by {@code line}. */
  public synchronized void addRow(String locationPrefix, long line, String problem) {
    rowCount++;
    examples.add(new Example(locationPrefix, line, problem));
    if (examples.size() > MAX_EXAMPLE_COUNT) {
      examples.pollLast();
    }
  }

  public synchronized void checkEmpty() throws InputException {
    if (rowCount > 0) {
      throw new InputException(
          "The input has "
              + rowCount
              + (rowCount == 1 ? " malformed row:" : " malformed rows:")
              + examples.stream()
                  .map(example ->
                      "\n  " + example.locationPrefix() + example.line() + ": " + example.problem())
                  .collect(Collectors.joining())
              + (rowCount > examples.size()
                  ? "\n  and " + (rowCount - examples.size()) + " more"
                  : ""));
    }
  }
}

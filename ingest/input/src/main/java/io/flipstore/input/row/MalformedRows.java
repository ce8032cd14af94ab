package io.flipstore.input.row;

import io.flipstore.input.InputException;
import java.io.Serializable;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Counts malformed rows and keeps the first few, in any arrival order. Thread-safe. */
public final class MalformedRows implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final int MAX_EXAMPLE_COUNT = 5;
  private static final int MAX_ROW_COUNT = 10_000;

  private record Example(String locationPrefix, long line, String problem)
      implements Comparable<Example>, Serializable {
    private static final Comparator<Example> ORDER =
        Comparator.comparing(Example::locationPrefix).thenComparingLong(Example::line);

    @Override
    public int compareTo(Example other) {
      return ORDER.compare(this, other);
    }
  }

  private final TreeSet<Example> examples = new TreeSet<>();
  private long rowCount;
  private boolean isCountPartial;

  public synchronized boolean isEmpty() {
    return rowCount == 0;
  }

  /** Returns whether so many rows are malformed that reading should stop. */
  public synchronized boolean isOverLimit() {
    return rowCount > MAX_ROW_COUNT;
  }

  /** Records that reading stopped before the end of the input. */
  public synchronized void markCountPartial() {
    isCountPartial = true;
  }

  /** Adds a row whose location is {@code locationPrefix} followed by {@code line}. */
  public synchronized void addRow(String locationPrefix, long line, String problem) {
    rowCount++;
    addExample(new Example(locationPrefix, line, problem));
  }

  /** Adds the rows of {@code other}, which no thread may be changing. */
  public synchronized void addRows(MalformedRows other) {
    rowCount += other.rowCount;
    isCountPartial |= other.isCountPartial;
    other.examples.forEach(this::addExample);
  }

  private void addExample(Example example) {
    examples.add(example);
    if (examples.size() > MAX_EXAMPLE_COUNT) {
      examples.pollLast();
    }
  }

  public synchronized void checkEmpty() throws InputException {
    if (rowCount > 0) {
      throw new InputException(
          "The input has "
              + (isCountPartial ? "at least " : "")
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

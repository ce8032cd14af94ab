package io.flipstore.reconciler.state;

import java.util.Map;
import java.util.Objects;

/**
 * The type of one value column of a build, and how many of its rows are null.
 *
 * @param formCounts the number of rows by the form of their stored text; empty if unknown
 */
public record ColumnSummary(
    String name, String type, long nullCount, long rowCount, Map<String, Long> formCounts) {
  /** The type of a column that has no value, or whose input has no types. */
  public static final String UNKNOWN_TYPE = "unknown";

  public ColumnSummary {
    formCounts = Objects.requireNonNullElse(formCounts, Map.of()); // Release 0.2.0 omits it.
  }
}

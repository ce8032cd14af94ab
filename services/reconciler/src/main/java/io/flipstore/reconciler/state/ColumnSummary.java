package io.flipstore.reconciler.state;

/** The type of one value column of a build, and how many of its rows are null. */
public record ColumnSummary(String name, String type, long nullCount, long rowCount) {
  /** The type of a column that has no value, or whose input has no types. */
  public static final String UNKNOWN_TYPE = "unknown";

  public double getNonNullFraction() {
    return (double) (rowCount - nullCount) / Math.max(1, rowCount);
  }
}

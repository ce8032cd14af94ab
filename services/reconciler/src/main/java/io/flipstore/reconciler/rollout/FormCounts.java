package io.flipstore.reconciler.rollout;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The rows of one column by the form of their stored text. The names are those of the manifest. */
record FormCounts(Map<String, Long> countsByForm) {
  static final String MISSING = "missing";
  static final String INTEGER = "integer";
  static final String ZERO_PADDED_INTEGER = "zero_padded_integer";
  static final String FRACTIONAL = "fractional";
  static final String INTEGER_AS_FLOAT = "integer_as_float";

  boolean isKnown() {
    return !countsByForm.isEmpty();
  }

  long getCount(String form) {
    return countsByForm.getOrDefault(form, 0L);
  }

  long getRowCount() {
    return countsByForm.values().stream().mapToLong(Long::longValue).sum();
  }

  double getFraction(String form) {
    return (double) getCount(form) / Math.max(1, getRowCount());
  }

  /** Returns whether most values are integers and none is a fractional number. */
  boolean isIntegral() {
    return !hasFloatingPointText() && hasMostlyWholeNumbers();
  }

  boolean hasFloatingPointText() {
    return getCount(FRACTIONAL) + getCount(INTEGER_AS_FLOAT) > 0;
  }

  /** Returns whether a column of whole numbers has some in floating-point notation. */
  boolean hasConvertedIntegers() {
    return getCount(INTEGER_AS_FLOAT) > 0 && getCount(FRACTIONAL) == 0 && hasMostlyWholeNumbers();
  }

  private boolean hasMostlyWholeNumbers() {
    return 2 * (getCount(INTEGER) + getCount(ZERO_PADDED_INTEGER) + getCount(INTEGER_AS_FLOAT))
        > getRowCount() - getCount(MISSING);
  }

  @Override
  public String toString() {
    return new TreeMap<>(countsByForm)
        .entrySet().stream()
            .map(entry -> entry.getKey() + ": " + entry.getValue())
            .collect(Collectors.joining(", ", "(", ")"));
  }
}

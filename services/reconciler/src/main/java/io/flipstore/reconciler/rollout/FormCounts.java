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

  static final FormCounts UNKNOWN = new FormCounts(Map.of());

  /**
   * Returns the counts of each part of a key by its number, which precedes the forms of a joined
   * key, as in {@code 2.integer}. The only part of another key has an empty number.
   */
  static Map<String, FormCounts> splitKeyParts(Map<String, Long> keyFormCounts) {
    Map<String, FormCounts> countsByPart = new TreeMap<>();
    keyFormCounts.forEach((name, count) -> {
      int dotIndex = name.indexOf('.');
      countsByPart
          .computeIfAbsent(
              name.substring(0, Math.max(0, dotIndex)), _ -> new FormCounts(new TreeMap<>()))
          .countsByForm()
          .put(name.substring(dotIndex + 1), count);
    });
    return countsByPart;
  }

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

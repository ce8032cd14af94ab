package io.flipstore.runtime;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Limits the values of one metric label. A name keeps the value that it got first. Thread-safe. */
final class BoundedLabels {
  static final int MAX_VALUE_COUNT = 64;

  /** No table or token can have this name. */
  static final String OVERFLOW_VALUE = "(other)";

  private final Set<String> assignedNames = new HashSet<>();

  /** Returns the positive {@code totals} by label value. The largest get the free values. */
  synchronized Map<String, Long> groupTotals(Map<String, Long> totals) {
    Map<String, Long> grouped = new TreeMap<>();
    totals.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEachOrdered(
            entry -> grouped.merge(assignValue(entry.getKey()), entry.getValue(), Long::sum));
    return grouped;
  }

  private String assignValue(String name) {
    if (assignedNames.size() < MAX_VALUE_COUNT) {
      assignedNames.add(name);
    }
    return assignedNames.contains(name) ? name : OVERFLOW_VALUE;
  }
}

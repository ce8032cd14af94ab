package io.flipstore.protocol.routing;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Immutable maps whose iteration order, unlike that of {@link Map#copyOf}, is reproducible. */
final class SortedMaps {
  private SortedMaps() {}

  static <K extends Comparable<K>, V> Map<K, V> copyOf(Map<K, V> map) {
    TreeMap<K, V> copy = new TreeMap<>();
    copy.putAll(map);
    return Collections.unmodifiableSortedMap(copy);
  }
}

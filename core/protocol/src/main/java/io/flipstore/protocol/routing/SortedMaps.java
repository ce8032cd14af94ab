package io.flipstore.protocol.routing;

import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Immutable maps whose iteration order, unlike that of {@link Map#copyOf}, is reproducible. */
final class SortedMaps {
  private SortedMaps() {}

  /** Returns {@code map} itself if it is a result of this method. */
  static <K extends Comparable<K>, V> Map<K, V> copyOf(Map<K, V> map) {
    return map instanceof ImmutableSortedMap<K, V> ? map : new ImmutableSortedMap<>(map);
  }

  private static final class ImmutableSortedMap<K, V> extends AbstractMap<K, V> {
    private final Map<K, V> entries;

    ImmutableSortedMap(Map<K, V> source) {
      TreeMap<K, V> copy = new TreeMap<>();
      copy.putAll(source);
      entries = Collections.unmodifiableMap(copy);
    }

    @Override
    public @Nullable V get(Object key) {
      return entries.get(key);
    }

    @Override
    public boolean containsKey(Object key) {
      return entries.containsKey(key);
    }

    @Override
    public Collection<V> values() {
      return entries.values();
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
      return entries.entrySet();
    }
  }
}

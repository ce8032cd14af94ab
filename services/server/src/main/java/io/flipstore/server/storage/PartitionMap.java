package io.flipstore.server.storage;

import io.flipstore.server.lookup.disk.OpenPartition;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open files of one build by partition index, in ascending order. Immutable. */
public final class PartitionMap extends AbstractMap<Integer, OpenPartition> {
  private final @Nullable OpenPartition[] files;
  private final BitSet partitions;

  /** Copies the elements of {@code files} whose indexes are in {@code partitions}. */
  public PartitionMap(@Nullable OpenPartition[] files, BitSet partitions) {
    this.files = files.clone();
    this.partitions = (BitSet) partitions.clone();
  }

  @Override
  public boolean containsKey(Object key) {
    return key instanceof Integer partition && partition >= 0 && partitions.get(partition);
  }

  @Override
  public @Nullable OpenPartition get(Object key) {
    return containsKey(key) ? files[(Integer) key] : null;
  }

  @Override
  public Set<Map.Entry<Integer, OpenPartition>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return partitions.cardinality();
      }

      @Override
      public Iterator<Map.Entry<Integer, OpenPartition>> iterator() {
        return partitions.stream()
            .mapToObj(partition -> Map.entry(partition, Objects.requireNonNull(files[partition])))
            .iterator();
      }
    };
  }
}

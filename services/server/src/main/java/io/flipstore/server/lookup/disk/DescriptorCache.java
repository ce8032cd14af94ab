package io.flipstore.server.lookup.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the number of partition files that hold a descriptor, with second-chance eviction. A file
 * without one keeps its index, and its next read opens it again. Thread-safe.
 */
public final class DescriptorCache {
  private static final int MAX_CAPACITY = 65_536;

  /** The limit belongs to the process. Half of it is left for connections and transfers. */
  public static final DescriptorCache PROCESS_CACHE =
      new DescriptorCache(
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
              ? Math.clamp(system.getMaxFileDescriptorCount() / 2, 1, MAX_CAPACITY)
              : MAX_CAPACITY);

  private final SequencedSet<OpenPartition> files = new LinkedHashSet<>();
  private final int capacity;

  DescriptorCache(int capacity) {
    this.capacity = capacity;
  }

  /** Makes room for {@code file}. Only files with running reads can exceed the capacity. */
  synchronized void addFile(OpenPartition file) {
    for (int step = 2 * files.size(); step > 0 && files.size() >= capacity; step--) {
      OpenPartition oldest = files.removeFirst();
      if (!oldest.releaseHandleIfUnused()) {
        files.addLast(oldest);
      }
    }
    files.addLast(file);
  }

  synchronized void removeFile(OpenPartition file) {
    files.remove(file);
  }
}

package io.flipstore.server.lookup.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Bounds the number of partition files that hold a descriptor, with second-chance eviction. A file
 * without one keeps its index, and its next read opens it again. Thread-safe.
 */
public final class DescriptorCache {
  private static final int MAX_CAPACITY = 65_536;

  /** What the rest of the process may open between two calls of {@link #updateCapacity}. */
  private static final int MIN_SPARE_COUNT = 64;

  /** The limit belongs to the process. */
  public static final DescriptorCache PROCESS_CACHE =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
          ? new DescriptorCache(system.getMaxFileDescriptorCount(), () -> countDescriptors(system))
          : new DescriptorCache(MAX_CAPACITY);

  private final SequencedSet<OpenPartition> files = new LinkedHashSet<>();
  private final long descriptorLimit;
  private final LongSupplier descriptorCount;
  private int capacity;

  DescriptorCache(int capacity) {
    this(2L * capacity, () -> 0);
  }

  /** {@code descriptorCount} returns the number of descriptors that the process has open. */
  DescriptorCache(long descriptorLimit, LongSupplier descriptorCount) {
    this.descriptorLimit = descriptorLimit;
    this.descriptorCount = descriptorCount;
    capacity = getMaxCapacity();
  }

  /** Yields descriptors to connections and transfers, or takes back those that they have freed. */
  public void updateCapacity() {
    // Counting takes time per descriptor, and so high a limit is not reached because of this cache.
    long openCount = descriptorLimit >= 4L * MAX_CAPACITY ? 0 : descriptorCount.getAsLong();
    long spareCount = Math.max(MIN_SPARE_COUNT, descriptorLimit / 8);
    synchronized (this) {
      setCapacity(
          files.size() + descriptorLimit - Math.min(openCount, descriptorLimit) - spareCount);
    }
  }

  /** Frees descriptors after the process has run out of them. */
  synchronized void halveCapacity() {
    setCapacity(files.size() / 2);
  }

  /** Makes room for {@code file}. Only files with running reads can exceed the capacity. */
  synchronized void addFile(OpenPartition file) {
    evictFiles(capacity - 1);
    files.addLast(file);
  }

  synchronized void removeFile(OpenPartition file) {
    files.remove(file);
  }

  private int getMaxCapacity() {
    return Math.clamp(descriptorLimit / 2, 1, MAX_CAPACITY);
  }

  private void setCapacity(long fileCount) {
    capacity = Math.clamp(fileCount, 1, getMaxCapacity());
    evictFiles(capacity);
  }

  private void evictFiles(int maxFileCount) {
    for (int step = 2 * files.size(); step > 0 && files.size() > maxFileCount; step--) {
      OpenPartition oldest = files.removeFirst();
      if (!oldest.releaseHandleIfUnused()) {
        files.addLast(oldest);
      }
    }
  }

  private static long countDescriptors(UnixOperatingSystemMXBean system) {
    try {
      return system.getOpenFileDescriptorCount();
    } catch (InternalError e) {
      // Counting needs a descriptor too.
      return Long.MAX_VALUE;
    }
  }
}

package io.flipstore.server.lookup.request;

import io.flipstore.format.Extent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The extents of the latest LARGE_VALUE and USE_CONNECTION replies, so that the repeated lookup
 * needs no second block read. An entry is evicted only for space, and those whose lookup was
 * repeated go first. Thread-safe.
 */
final class ExtentCache {
  private static final long MAX_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private static final int FILTER_SIZE = 1 << 16;

  private record Key(long fileId, long hash, ByteBuffer bytes) {
    int getEntryBytes() {
      return ENTRY_OVERHEAD_BYTES + bytes.remaining();
    }
  }

  /** In the order of eviction. */
  private final SequencedMap<Key, Extent> extents = new LinkedHashMap<>();

  /**
   * The count of entries by some bits of their hash. It is read without the lock, so that other
   * lookups need none. A stale count costs at most a block read.
   */
  private final int[] entryCounts = new int[FILTER_SIZE];

  private long byteCount;

  synchronized void putExtent(DiskRead read, Extent extent) {
    Key key = createKey(read);
    if (extents.putLast(key, extent) == null) {
      countEntry(key, 1);
    }
    while (byteCount > MAX_BYTES) {
      countEntry(extents.pollFirstEntry().getKey(), -1);
    }
  }

  @Nullable Extent findExtent(DiskRead read) {
    if (entryCounts[getFilterIndex(read.hash)] == 0) {
      return null;
    }
    Key key = createKey(read);
    synchronized (this) {
      Extent extent = extents.get(key);
      if (extent != null) {
        extents.putFirst(key, extent);
      }
      return extent;
    }
  }

  synchronized void eraseEntries(LongPredicate fileIdFilter) {
    extents
        .keySet()
        .removeIf(key -> {
          boolean isErased = fileIdFilter.test(key.fileId());
          countEntry(key, isErased ? -1 : 0);
          return isErased;
        });
  }

  private void countEntry(Key key, int sign) {
    byteCount += (long) sign * key.getEntryBytes();
    entryCounts[getFilterIndex(key.hash())] += sign;
  }

  private static int getFilterIndex(long hash) {
    return (int) hash & (FILTER_SIZE - 1);
  }

  private static Key createKey(DiskRead read) {
    return new Key(
        read.partition.getFileId(),
        read.hash,
        ByteBuffer.wrap(Arrays.copyOf(read.key, read.keyLength)));
  }
}

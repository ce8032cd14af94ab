package io.flipstore.server.lookup.request;

import io.flipstore.format.Extent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The extents of the latest LARGE_VALUE replies, so that the repeated lookup needs no second block
 * read. An entry is evicted only for space, and those whose lookup was repeated go first.
 * Thread-safe.
 */
final class ExtentCache {
  private static final long MAX_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private record Key(long fileId, ByteBuffer bytes) {
    int getEntryBytes() {
      return ENTRY_OVERHEAD_BYTES + bytes.remaining();
    }
  }

  /** In the order of eviction. */
  private final SequencedMap<Key, Extent> extents = new LinkedHashMap<>();

  private long byteCount;

  synchronized void putExtent(DiskRead read, Extent extent) {
    Key key = createKey(read);
    if (extents.putLast(key, extent) == null) {
      byteCount += key.getEntryBytes();
    }
    while (byteCount > MAX_BYTES) {
      byteCount -= extents.pollFirstEntry().getKey().getEntryBytes();
    }
  }

  synchronized @Nullable Extent findExtent(DiskRead read) {
    Key key = createKey(read);
    Extent extent = extents.get(key);
    if (extent != null) {
      extents.putFirst(key, extent);
    }
    return extent;
  }

  synchronized void eraseEntries(LongPredicate fileIdFilter) {
    extents
        .keySet()
        .removeIf(key -> {
          boolean isErased = fileIdFilter.test(key.fileId());
          byteCount -= isErased ? key.getEntryBytes() : 0;
          return isErased;
        });
  }

  private static Key createKey(DiskRead read) {
    return new Key(
        read.partition.getFileId(), ByteBuffer.wrap(Arrays.copyOf(read.key, read.keyLength)));
  }
}

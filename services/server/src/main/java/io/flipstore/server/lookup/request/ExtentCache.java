package io.flipstore.server.lookup.request;

import io.flipstore.format.Extent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The extents of the latest LARGE_VALUE replies, so that the repeated lookup needs no second block
 * read. Thread-safe.
 */
final class ExtentCache {
  private static final int SLOT_COUNT = 1 << 14;

  private record Entry(long fileId, ByteBuffer key, Extent extent) {}

  private final AtomicReferenceArray<@Nullable Entry> slots =
      new AtomicReferenceArray<>(SLOT_COUNT);

  void putExtent(DiskRead read, Extent extent) {
    slots.set(
        getSlot(read),
        new Entry(
            read.partition.getFileId(),
            ByteBuffer.wrap(Arrays.copyOf(read.key, read.keyLength)),
            extent));
  }

  @Nullable Extent findExtent(DiskRead read) {
    Entry entry = slots.get(getSlot(read));
    return entry != null
            && entry.fileId() == read.partition.getFileId()
            && entry.key().equals(ByteBuffer.wrap(read.key, 0, read.keyLength))
        ? entry.extent()
        : null;
  }

  void eraseEntries(LongPredicate fileIdFilter) {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      slots.updateAndGet(
          slot, entry -> entry == null || fileIdFilter.test(entry.fileId()) ? null : entry);
    }
  }

  private static int getSlot(DiskRead read) {
    return (int) read.hash & (SLOT_COUNT - 1);
  }
}

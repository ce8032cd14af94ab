package io.flipstore.server.lookup.reply;

import io.flipstore.protocol.wire.Lane;
import io.flipstore.server.lookup.disk.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the values that exceed a read slot, while they are read and sent.
 * Thread-safe.
 */
public final class BufferBudget {
  /**
   * Half of the direct memory, which replies need too, but enough for two of the largest values.
   */
  private static final long MAX_BYTES =
      Math.clamp(PlatformDependent.maxDirectMemory() / 2, 40 << 20, 256 << 20);

  /** The part of the budget that values of {@link Lane#LARGE_VALUE} leave to smaller ones. */
  private static final long RESERVED_BYTES = MAX_BYTES / 8;

  /**
   * The running reads of one disk and size class may hold this fraction of what all running reads
   * leave of the budget, and one more buffer. On a hung disk they never end, so each further hung
   * disk gets less.
   */
  private static final long READING_SHARE_DIVISOR = 8;

  private static final int MAX_RESERVED_BUFFER_BYTES = 2 * Lane.INTERACTIVE.getMaxReadBytes();

  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLongArray readingBytes = new AtomicLongArray(2 * Disk.MAX_COUNT);
  private final AtomicLong totalReadingBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  /**
   * Returns a buffer whose capacity the caller passes to {@link #endRead} and {@link
   * #releaseBytes}, or null if there is no room.
   */
  @Nullable ByteBuf allocateBuffer(ByteBufAllocator allocator, int capacity, Disk disk) {
    long shareBytes =
        Math.max(0, MAX_BYTES - RESERVED_BYTES - totalReadingBytes.getAndAdd(capacity))
            / READING_SHARE_DIVISOR;
    if (readingBytes.getAndAdd(getReadingIndex(capacity, disk), capacity) > shareBytes) {
      endRead(capacity, disk);
      return null;
    }
    if (usedBytes.addAndGet(capacity)
        <= MAX_BYTES - (capacity > MAX_RESERVED_BUFFER_BYTES ? RESERVED_BYTES : 0)) {
      try {
        return allocator.directBuffer(capacity, capacity);
      } catch (OutOfMemoryError _) {
        // The JVM's direct memory limit is below the budget.
      }
    }
    endRead(capacity, disk);
    releaseBytes(capacity);
    refusalCount.incrementAndGet();
    return null;
  }

  void endRead(int capacity, Disk disk) {
    readingBytes.addAndGet(getReadingIndex(capacity, disk), -capacity);
    totalReadingBytes.addAndGet(-capacity);
  }

  void releaseBytes(int capacity) {
    usedBytes.addAndGet(-capacity);
  }

  long getRefusalCount() {
    return refusalCount.get();
  }

  private static int getReadingIndex(int capacity, Disk disk) {
    return 2 * disk.getIndex() + (capacity > MAX_RESERVED_BUFFER_BYTES ? 1 : 0);
  }
}

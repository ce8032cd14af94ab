package io.flipstore.server.lookup.reply;

import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the values that exceed a read slot, while they are read and sent.
 * Thread-safe.
 */
public final class BufferBudget {
  private static final int MAX_BYTES = 256 << 20;

  /** The part of the budget that values of {@link Lane#LARGE_VALUE} leave to smaller ones. */
  private static final int RESERVED_BYTES = 32 << 20;

  private static final int MAX_RESERVED_BUFFER_BYTES = 2 * Lane.INTERACTIVE.getMaxReadBytes();

  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  /**
   * Returns a buffer whose capacity the caller passes to {@link #releaseBytes}, or null if there is
   * no room.
   */
  @Nullable ByteBuf allocateBuffer(ByteBufAllocator allocator, int capacity) {
    if (usedBytes.addAndGet(capacity)
        <= MAX_BYTES - (capacity > MAX_RESERVED_BUFFER_BYTES ? RESERVED_BYTES : 0)) {
      try {
        return allocator.directBuffer(capacity, capacity);
      } catch (OutOfMemoryError _) {
        // The JVM's direct memory limit is below the budget.
      }
    }
    releaseBytes(capacity);
    refusalCount.incrementAndGet();
    return null;
  }

  void releaseBytes(int capacity) {
    usedBytes.addAndGet(-capacity);
  }

  long getRefusalCount() {
    return refusalCount.get();
  }
}

package io.flipstore.server.lookup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Collects one connection's replies into few socket writes, and bounds the memory of those that the
 * client has not read yet. Confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ReplyWriter {
  private static final int MIN_BUFFER_BYTES = 256;
  private static final int FLUSH_THRESHOLD_BYTES = 16 * 1024;
  private static final int MAX_LARGE_BUFFER_BYTES = 1 << 20;

  private final Channel channel;
  private final Semaphore largeBufferBudget;
  private final Runnable capacityListener;
  private final Runnable scheduledFlush = this::runScheduledFlush;
  private @Nullable ByteBuf pending;
  private int expectedBytes = MIN_BUFFER_BYTES;
  private boolean isFlushScheduled;
  private int largeBufferBytes;

  /**
   * Creates the writer of {@code channel}.
   *
   * @param largeBufferBudget one permit per byte, shared by all connections
   * @param capacityListener runs after a large buffer is released
   */
  ReplyWriter(Channel channel, Semaphore largeBufferBudget, Runnable capacityListener) {
    this.channel = channel;
    this.largeBufferBudget = largeBufferBudget;
    this.capacityListener = capacityListener;
  }

  /** Returns whether the client reads fast enough for more work to be done for it. */
  boolean hasCapacity() {
    return channel.isWritable() && largeBufferBytes < MAX_LARGE_BUFFER_BYTES;
  }

  /** Returns the buffer to which the next frame is appended. */
  ByteBuf getBuffer() {
    if (pending != null && pending.writerIndex() >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
    if (pending == null) {
      pending = channel.alloc().directBuffer(expectedBytes);
    }
    return pending;
  }

  /** Sends the pending frames and then {@code payload}, without copying it, and releases it. */
  void writePayload(ByteBuf payload) {
    writePending();
    channel.writeAndFlush(payload, channel.voidPromise());
  }

  void flush() {
    if (writePending()) {
      channel.flush();
    }
  }

  /** Flushes once the event loop has handled the completions that are ready now. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      channel.eventLoop().execute(scheduledFlush);
    }
  }

  /** Returns a buffer for {@link #releaseAfterFlush}, or null if the budget is used up. */
  @Nullable ByteBuf allocateLargeBuffer(int capacity) {
    if (!largeBufferBudget.tryAcquire(capacity)) {
      return null;
    }
    try {
      ByteBuf buffer = channel.alloc().directBuffer(capacity, capacity);
      largeBufferBytes += capacity;
      return buffer;
    } catch (OutOfMemoryError e) {
      // The JVM's direct memory limit is below the budget.
      largeBufferBudget.release(capacity);
      return null;
    }
  }

  /** Releases {@code buffer}. It counts against the budget until all earlier replies are sent. */
  void releaseAfterFlush(ByteBuf buffer) {
    int capacity = buffer.capacity();
    buffer.release();
    writePending();
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(future -> {
          largeBufferBudget.release(capacity);
          largeBufferBytes -= capacity;
          capacityListener.run();
        });
  }

  private void runScheduledFlush() {
    isFlushScheduled = false;
    flush();
  }

  private boolean writePending() {
    ByteBuf frames = pending;
    if (frames == null) {
      return false;
    }
    pending = null;
    expectedBytes =
        Math.clamp(2L * frames.writerIndex(), MIN_BUFFER_BYTES, 2 * FLUSH_THRESHOLD_BYTES);
    channel.write(frames, channel.voidPromise());
    return true;
  }
}

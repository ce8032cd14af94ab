package io.flipstore.server.lookup.reply;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flipstore.server.lookup.disk.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Collects one connection's replies into few socket writes, and bounds the memory of those that the
 * client has not read yet. Confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class ReplyWriter {
  public static final long FLUSH_DELAY_NANOS = MILLISECONDS.toNanos(1);
  private static final int MIN_BUFFER_BYTES = 256;
  private static final int FLUSH_THRESHOLD_BYTES = 16 * 1024;
  private static final int MAX_LARGE_BUFFER_BYTES = 1 << 20;
  private static final long ALLOCATION_RETRY_MILLIS = 2;

  /** Longer than TCP's minimum retransmission timeout. */
  private static final long PROGRESS_TIMEOUT_MILLIS = 250;

  private final Channel channel;
  private final BufferBudget largeBufferBudget;
  private final Runnable capacityListener;
  private final Runnable scheduledFlush = this::runScheduledFlush;
  private @Nullable ByteBuf pending;
  private int expectedBytes = MIN_BUFFER_BYTES;
  private boolean isFlushScheduled;
  private boolean isDelayedFlushScheduled;

  /** The large buffers that are being sent. */
  private int largeBufferBytes;

  /** The large buffers that are being filled, by disk, so that a hung disk blocks no other. */
  private final int[] readingBytesByDisk = new int[Disk.MAX_COUNT];

  private final boolean[] isAwaitingBudgetByDisk = new boolean[Disk.MAX_COUNT];

  private boolean isProgressCheckScheduled;
  private long sentBufferCount;
  private long writeCount;

  /**
   * Creates the writer of {@code channel}.
   *
   * @param largeBufferBudget shared by all connections
   * @param capacityListener runs after a large buffer is released
   */
  public ReplyWriter(Channel channel, BufferBudget largeBufferBudget, Runnable capacityListener) {
    this.channel = channel;
    this.largeBufferBudget = largeBufferBudget;
    this.capacityListener = capacityListener;
  }

  /** Returns whether the client reads fast enough for another read of {@code disk}. */
  public boolean hasCapacity(Disk disk) {
    return channel.isWritable()
        && largeBufferBytes + readingBytesByDisk[disk.getIndex()] < MAX_LARGE_BUFFER_BYTES
        && !isAwaitingBudgetByDisk[disk.getIndex()];
  }

  /** Returns a number that rises whenever frames are written. */
  public long getWriteCount() {
    return writeCount;
  }

  /** Returns the buffer to which the next frame is appended. */
  public ByteBuf getBuffer() {
    return getBuffer(0);
  }

  /**
   * Like {@link #getBuffer()}, for up to {@code frameBytes}. A buffer with earlier frames must not
   * grow, because that would leave a copy of their values in the pool.
   */
  public ByteBuf getBuffer(int frameBytes) {
    if (pending != null && pending.writerIndex() >= FLUSH_THRESHOLD_BYTES) {
      flush();
    } else if (pending != null && pending.writableBytes() < frameBytes) {
      writePending();
    }
    if (pending == null) {
      writeCount++;
      pending =
          channel
              .alloc()
              .directBuffer(Math.clamp(frameBytes, expectedBytes, 2 * FLUSH_THRESHOLD_BYTES));
    }
    return pending;
  }

  /** Sends the pending frames and then {@code payload}, without copying it, and releases it. */
  public void writePayload(ByteBuf payload) {
    writePending();
    channel.writeAndFlush(payload, channel.voidPromise());
  }

  public void flush() {
    if (writePending()) {
      channel.flush();
    }
  }

  /** Flushes once the event loop has handled the completions that are ready now. */
  public void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      channel.eventLoop().execute(scheduledFlush);
    }
  }

  /**
   * Returns a buffer for {@link #releaseAfterFlush}. If the budget is used up, it returns null, and
   * {@link #hasCapacity} is false until the next try is due.
   */
  public @Nullable ByteBuf allocateLargeBuffer(int capacity, Disk disk) {
    ByteBuf buffer = largeBufferBudget.allocateBuffer(channel.alloc(), capacity, disk);
    if (buffer != null) {
      readingBytesByDisk[disk.getIndex()] += capacity;
      return new ErasingBuffer(buffer);
    }
    isAwaitingBudgetByDisk[disk.getIndex()] = true;
    channel
        .eventLoop()
        .schedule(
            () -> {
              isAwaitingBudgetByDisk[disk.getIndex()] = false;
              capacityListener.run();
            },
            ALLOCATION_RETRY_MILLIS,
            MILLISECONDS);
    return null;
  }

  /** Returns whether a copy from {@code buffer} costs more than a socket write of its own. */
  public static boolean isWrittenWithoutCopy(ByteBuf buffer) {
    return buffer.capacity() > FLUSH_THRESHOLD_BYTES;
  }

  /**
   * Releases {@code buffer}. Unless its value was copied, it counts against the budget until all
   * earlier replies are sent.
   */
  public void releaseAfterFlush(ByteBuf buffer, Disk disk) {
    int capacity = buffer.capacity();
    largeBufferBudget.endRead(capacity, disk);
    readingBytesByDisk[disk.getIndex()] -= capacity;
    largeBufferBytes += capacity;
    boolean isCopied = !isWrittenWithoutCopy(buffer);
    buffer.release();
    if (isCopied) {
      releaseCapacity(capacity);
      return;
    }
    writePending();
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(_ -> {
          sentBufferCount++;
          releaseCapacity(capacity);
        });
    scheduleProgressCheck();
  }

  private void releaseCapacity(int capacity) {
    largeBufferBudget.releaseBytes(capacity);
    largeBufferBytes -= capacity;
    capacityListener.run();
  }

  /**
   * Closes the connection if its client reads nothing while others wait for the memory that it
   * holds.
   */
  private void scheduleProgressCheck() {
    if (isProgressCheckScheduled || largeBufferBytes == 0) {
      return;
    }
    isProgressCheckScheduled = true;
    long progress = getSendProgress();
    long refusalCount = largeBufferBudget.getRefusalCount();
    channel
        .eventLoop()
        .schedule(
            () -> {
              isProgressCheckScheduled = false;
              if (!channel.isWritable()
                  && getSendProgress() == progress
                  && largeBufferBudget.getRefusalCount() > refusalCount) {
                channel.close();
              } else {
                scheduleProgressCheck();
              }
            },
            PROGRESS_TIMEOUT_MILLIS,
            MILLISECONDS);
  }

  /** Returns a number that changes whenever the socket accepts bytes of a large buffer. */
  private long getSendProgress() {
    ChannelOutboundBuffer outbound = channel.unsafe().outboundBuffer();
    return (sentBufferCount << Integer.SIZE) + (outbound == null ? 0 : outbound.currentProgress());
  }

  /** Flushes within {@link #FLUSH_DELAY_NANOS}, so that further replies share the write. */
  public void scheduleDelayedFlush() {
    if (!isDelayedFlushScheduled) {
      isDelayedFlushScheduled = true;
      channel.eventLoop().schedule(this::runDelayedFlush, FLUSH_DELAY_NANOS, NANOSECONDS);
    }
  }

  private void runDelayedFlush() {
    isDelayedFlushScheduled = false;
    flush();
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
    channel.write(new ErasingBuffer(frames), channel.voidPromise());
    return true;
  }
}

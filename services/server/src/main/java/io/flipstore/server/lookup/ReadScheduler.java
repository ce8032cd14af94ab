package io.flipstore.server.lookup;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.storage.PartitionIndex;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds and orders the disk reads of one event loop, and owns their buffers.
 *
 * <p>At most {@link #SLOT_COUNT} reads run. The rest wait in one queue per connection, and the
 * queues take turns, so one client's backlog does not delay the others. A {@link LoadShedder}
 * limits the time in each queue.
 */
final class ReadScheduler implements DiskReader.Listener {
  /** Deep enough to saturate a disk; more would only move the queue where it is not fair. */
  static final int SLOT_COUNT = 64;

  static final int MAX_QUEUED_BYTES_PER_CONNECTION = 2 << 20;
  private static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final int QUEUED_READ_OVERHEAD_BYTES = 200;
  private static final int SLOT_BYTES = PartitionIndex.ALIGNMENT_BYTES;

  /** Receives the outcome of each scheduled read. */
  interface Listener {
    /**
     * Consumes {@code read.data}. Returns true after setting up a further read of the same lookup.
     */
    boolean processRead(DiskRead read, @Nullable IOException failure, long nowNanos);

    void refuseRead(DiskRead read, ErrorCode code);
  }

  private final Listener listener;
  private final LongSupplier clock;
  private final DiskReader reader;
  private final MemorySegment slotMemory =
      Arena.ofAuto().allocate((long) SLOT_COUNT * SLOT_BYTES, SLOT_BYTES);
  private final ByteBuffer[] slotBuffers = new ByteBuffer[SLOT_COUNT];
  private final ArrayDeque<DiskRead> pool = new ArrayDeque<>();
  private final ArrayDeque<Connection> waitingConnections = new ArrayDeque<>();
  private long freeSlotBits = -1L;
  private int queuedBytes;
  private boolean isDispatching;

  ReadScheduler(
      Listener listener,
      LongSupplier clock,
      Function<DiskReader.Listener, DiskReader> readerFactory) {
    this.listener = listener;
    this.clock = clock;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      slotBuffers[slot] = slotMemory.asSlice((long) slot * SLOT_BYTES, SLOT_BYTES).asByteBuffer();
    }
    reader = readerFactory.apply(this);
  }

  /** Returns an object to fill in for {@link #scheduleRead}, or null if the queues are full. */
  @Nullable DiskRead acquireRead(Connection connection) {
    // A connection with an empty queue is always admitted, whatever the others have queued.
    if (connection.queuedBytes > 0
        && (connection.queuedBytes >= MAX_QUEUED_BYTES_PER_CONNECTION
            || queuedBytes >= MAX_QUEUED_BYTES)) {
      return null;
    }
    DiskRead read = pool.pollLast();
    return read != null ? read : new DiskRead();
  }

  void scheduleRead(DiskRead read, long nowNanos) {
    countQueuedRead(read, 1);
    read.connection.queuedReads.addLast(read);
    dispatchReads(read.connection, nowNanos);
  }

  /** Starts or, once it is closed, discards the queued reads of {@code connection}. */
  void resumeConnection(Connection connection) {
    dispatchReads(connection, clock.getAsLong());
  }

  private void dispatchReads(Connection connection, long nowNanos) {
    addWaitingConnection(connection);
    if (isDispatching) {
      return;
    }
    isDispatching = true;
    try {
      while (freeSlotBits != 0 && !waitingConnections.isEmpty()) {
        Connection next = waitingConnections.removeFirst();
        next.isWaitingForSlot = false;
        if (next.isClosed() || next.replies.hasCapacity()) {
          startNextRead(next, nowNanos);
          addWaitingConnection(next);
        }
      }
    } finally {
      isDispatching = false;
    }
  }

  boolean isIdle() {
    return freeSlotBits == -1L;
  }

  @Override
  public void completeRead(DiskRead read, @Nullable IOException failure) {
    long nowNanos = clock.getAsLong();
    Connection connection = read.connection;
    read.partition.endRead();
    connection.runningReadCount--;
    boolean needsFurtherRead = false;
    try {
      needsFurtherRead = listener.processRead(read, failure, nowNanos);
    } catch (RuntimeException | OutOfMemoryError e) {
      connection.closeOnFailure(e);
    }
    freeSlotBits |= 1L << read.slot;
    if (read.largeBuffer != null) {
      connection.replies.releaseAfterFlush(read.largeBuffer);
      read.largeBuffer = null;
    }
    if (needsFurtherRead) {
      scheduleRead(read, nowNanos);
    } else {
      recycleRead(read);
      dispatchReads(connection, nowNanos);
    }
  }

  // If a refusal ended the turn, a connection whose lookups arrive faster than its turns would get
  // only refusals.
  private void startNextRead(Connection connection, long nowNanos) {
    for (DiskRead read; (read = connection.queuedReads.pollFirst()) != null; ) {
      countQueuedRead(read, -1);
      if (!connection.shedder.shouldRefuseRead(read, nowNanos)) {
        startRead(read);
        return;
      }
      refuseRead(read, ErrorCode.OVERLOADED);
    }
  }

  private void startRead(DiskRead read) {
    if (read.connection.isClosed() || !read.partition.beginRead()) {
      refuseRead(read, ErrorCode.PARTITION_NOT_HELD);
      return;
    }
    read.slot = Long.numberOfTrailingZeros(freeSlotBits);
    if (read.length <= SLOT_BYTES) {
      read.data = slotBuffers[read.slot];
      read.dataAddress = slotMemory.address() + (long) read.slot * SLOT_BYTES;
    } else {
      ByteBuf buffer = read.connection.replies.allocateLargeBuffer(read.length + SLOT_BYTES);
      if (buffer == null) {
        read.partition.endRead();
        refuseRead(read, ErrorCode.OVERLOADED);
        return;
      }
      read.largeBuffer = buffer;
      int padding = -buffer.nioBuffer(0, 1).alignmentOffset(0, SLOT_BYTES) & (SLOT_BYTES - 1);
      read.data = buffer.setIndex(padding, padding + read.length).nioBuffer();
      read.dataAddress = MemorySegment.ofBuffer(read.data).address();
    }
    freeSlotBits &= ~(1L << read.slot);
    read.connection.runningReadCount++;
    reader.submitRead(read);
  }

  private void refuseRead(DiskRead read, ErrorCode code) {
    if (!read.connection.isClosed()) {
      listener.refuseRead(read, code);
    }
    recycleRead(read);
  }

  @SuppressWarnings("NullAway") // A pooled object must not keep a closed partition's index alive.
  private void recycleRead(DiskRead read) {
    read.connection = null;
    read.entry = null;
    read.partition = null;
    read.key = null;
    read.data = null;
    pool.addLast(read);
  }

  private void addWaitingConnection(Connection connection) {
    if (!connection.isWaitingForSlot && !connection.queuedReads.isEmpty()) {
      connection.isWaitingForSlot = true;
      waitingConnections.addLast(connection);
    }
  }

  private void countQueuedRead(DiskRead read, int sign) {
    int bytes = sign * (QUEUED_READ_OVERHEAD_BYTES + read.keyLength);
    read.connection.queuedBytes += bytes;
    queuedBytes += bytes;
  }
}

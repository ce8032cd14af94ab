package io.flipstore.server.lookup.request;

import io.flipstore.format.PartitionIndex;
import io.flipstore.protocol.wire.CongestionDetector;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.Lane;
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
 * <p>At most {@link #SLOT_COUNT} reads run, and batches get only half of the slots. The rest wait
 * in a {@link ReadQueue} per lane. A lookup is refused on arrival if its predicted wait exceeds the
 * limit that it carries, and dropped from the queue once its client has abandoned it.
 *
 * <p>A disk has a queue when even its fastest reads take much longer than its own minimum, and no
 * pause of the event loop explains that.
 */
public final class ReadScheduler implements DiskReader.Listener {
  /** Deep enough to saturate a disk; more would only move the queue where it is not fair. */
  public static final int SLOT_COUNT = 64;

  private static final long MIN_GAP_NANOS = 1_000_000;
  private static final int BATCH_SLOT_COUNT = SLOT_COUNT / 2;
  private static final int SLOT_BYTES = PartitionIndex.ALIGNMENT_BYTES;
  private static final byte[] EMPTY_SLOT = new byte[SLOT_BYTES];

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
  private final ReadQueue interactiveQueue = new ReadQueue();
  private final ReadQueue batchQueue = new ReadQueue();
  private final CongestionDetector congestion = new CongestionDetector();
  private long freeSlotBits = -1L;
  private int runningBatchReadCount;
  private boolean isDispatching;

  // The last admission or completion, and the last period without one. See journal/cpu-overload.md.
  private long lastEventNanos;
  private long gapNanos;
  private long gapEndNanos;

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

  /** Returns an object to fill in for {@link #admitRead}. */
  DiskRead acquireRead() {
    DiskRead read = pool.pollLast();
    return read != null ? read : new DiskRead();
  }

  /** Starts, queues or refuses the first read of a lookup. */
  void admitRead(DiskRead read, long nowNanos) {
    recordEvent(nowNanos);
    read.admissionNanos = nowNanos;
    read.requester.pendingLookupCount++;
    read.requester.reportLoad(congestion.getSignal().getShare(nowNanos), nowNanos);
    int aheadCount =
        Long.bitCount(~freeSlotBits)
            + (read.lane == Lane.BATCH
                ? batchQueue.countReadsAheadOfBatch(read)
                : interactiveQueue.countReadsAhead(read.requester));
    // A datagram may have spent its timeout in the socket's buffer.
    long remainingNanos = read.timeoutNanos - (nowNanos - read.arrivalNanos);
    if (congestion.predictWaitNanos(aheadCount, nowNanos)
            > Math.min(read.maxWaitNanos, remainingNanos)
        || getQueue(read).isFull(read.requester)) {
      refuseRead(read, ErrorCode.OVERLOADED);
    } else if (hasFreeSlot(read.lane)
        && !isBacklogged()
        && read.requester.hasCapacity(read.partition.getDisk())) {
      startRead(read, nowNanos);
    } else {
      getQueue(read).addRead(read);
      dispatchReads(nowNanos);
    }
  }

  /** Starts or, once it is closed, discards the queued reads of {@code requester}. */
  void resumeRequester(Requester requester) {
    interactiveQueue.resumeRequester(requester);
    batchQueue.resumeRequester(requester);
    dispatchReads(clock.getAsLong());
  }

  /** Returns the count of running and queued reads. */
  int countPendingReads() {
    return Long.bitCount(~freeSlotBits)
        + interactiveQueue.getRunnableReadCount()
        + batchQueue.getRunnableReadCount();
  }

  boolean isIdle() {
    return freeSlotBits == -1L;
  }

  @Override
  public void completeRead(DiskRead read, @Nullable IOException failure) {
    long nowNanos = clock.getAsLong();
    recordEvent(nowNanos);
    Requester requester = read.requester;
    read.partition.endRead();
    requester.runningReadCount--;
    boolean needsFurtherRead = false;
    try {
      requester.reportLoad(congestion.getSignal().getShare(nowNanos), nowNanos);
      needsFurtherRead = listener.processRead(read, failure, nowNanos);
    } catch (RuntimeException | OutOfMemoryError e) {
      requester.handleFailure(e);
    }
    // A purged record must not stay in memory until a later read happens to use this slot.
    slotBuffers[read.slot].clear().put(0, EMPTY_SLOT);
    freeSlotBits |= 1L << read.slot;
    runningBatchReadCount -= read.lane == Lane.BATCH ? 1 : 0;
    if (read.largeBuffer != null) {
      requester.releaseLargeBuffer(read.largeBuffer, read.partition.getDisk());
      read.largeBuffer = null;
    }
    if (needsFurtherRead) {
      getQueue(read).addRead(read);
    } else {
      recordLookup(read, nowNanos);
      finishLookup(read);
    }
    dispatchReads(nowNanos);
    if (isIdle()) {
      congestion.recordLatencyBound(0); // A queue that empties is no standing queue.
    }
  }

  private void recordEvent(long nowNanos) {
    if (nowNanos - lastEventNanos > MIN_GAP_NANOS) {
      gapNanos = nowNanos - lastEventNanos;
      gapEndNanos = nowNanos;
    }
    lastEventNanos = nowNanos;
  }

  private void recordLookup(DiskRead read, long nowNanos) {
    if (read.lane != Lane.LARGE_VALUE) {
      if (read.admissionNanos < gapEndNanos) {
        // The loop may have been descheduled, and the read may have ended at the start of the gap.
        congestion.recordLatencyBound(nowNanos - read.admissionNanos - gapNanos);
      }
      // With the wait in the socket's buffer, one pause of the loop would look like a queue.
      congestion.recordRead(
          read.lane, read.admissionNanos, read.startNanos, isBacklogged(), nowNanos);
    }
  }

  private ReadQueue getQueue(DiskRead read) {
    return read.lane == Lane.BATCH ? batchQueue : interactiveQueue;
  }

  private boolean isBacklogged() {
    return interactiveQueue.getRunnableReadCount() + batchQueue.getRunnableReadCount() > 0;
  }

  private boolean hasFreeSlot(Lane lane) {
    return freeSlotBits != 0 && (lane != Lane.BATCH || runningBatchReadCount < BATCH_SLOT_COUNT);
  }

  private void dispatchReads(long nowNanos) {
    if (isDispatching) {
      return;
    }
    isDispatching = true;
    try {
      for (DiskRead read; (read = pollNextRead()) != null; ) {
        if (nowNanos - read.arrivalNanos < read.timeoutNanos) {
          startRead(read, nowNanos);
        } else {
          refuseRead(read, ErrorCode.OVERLOADED);
        }
      }
    } finally {
      isDispatching = false;
    }
  }

  private @Nullable DiskRead pollNextRead() {
    DiskRead read = hasFreeSlot(Lane.BATCH) ? batchQueue.pollRead() : null;
    return read == null && hasFreeSlot(Lane.INTERACTIVE) ? interactiveQueue.pollRead() : read;
  }

  private void startRead(DiskRead read, long nowNanos) {
    if (read.requester.isClosed() || !read.partition.beginRead()) {
      refuseRead(read, ErrorCode.PARTITION_NOT_HELD);
      return;
    }
    read.slot = Long.numberOfTrailingZeros(freeSlotBits);
    if (read.length <= SLOT_BYTES) {
      read.data = slotBuffers[read.slot].clear();
      read.dataAddress = slotMemory.address() + (long) read.slot * SLOT_BYTES;
    } else {
      ByteBuf buffer =
          read.requester.allocateLargeBuffer(read.length + SLOT_BYTES, read.partition.getDisk());
      if (buffer == null) {
        read.partition.endRead();
        getQueue(read).addRead(read);
        return;
      }
      read.largeBuffer = buffer;
      int padding = -buffer.nioBuffer(0, 1).alignmentOffset(0, SLOT_BYTES) & (SLOT_BYTES - 1);
      read.data = buffer.setIndex(padding, padding + read.length).nioBuffer();
      read.dataAddress = MemorySegment.ofBuffer(read.data).address();
    }
    freeSlotBits &= ~(1L << read.slot);
    read.requester.runningReadCount++;
    runningBatchReadCount += read.lane == Lane.BATCH ? 1 : 0;
    read.startNanos = nowNanos;
    reader.submitRead(read);
  }

  private void refuseRead(DiskRead read, ErrorCode code) {
    if (!read.requester.isClosed()) {
      try {
        listener.refuseRead(read, code);
      } catch (OutOfMemoryError e) {
        read.requester.handleFailure(e);
      }
    }
    finishLookup(read);
  }

  private void finishLookup(DiskRead read) {
    SlowReadNotifier.removeRead(read);
    read.requester.finishLookup();
    releaseRead(read);
  }

  /** Takes back a result of {@link #acquireRead} that has ended, or was never admitted. */
  @SuppressWarnings("NullAway") // A pooled object must not keep a closed partition's index alive.
  void releaseRead(DiskRead read) {
    read.requester = null;
    read.entry = null;
    read.partition = null;
    read.key = null;
    read.fields = null;
    read.data = null;
    pool.addLast(read);
  }
}

package io.flipstore.server.lookup.request;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.traffic.BatchPacer;
import io.flipstore.server.lookup.traffic.Caller;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The lookups of batch callers that wait for one event loop. They start in small slices between the
 * loop's polls of its sockets, at the rate of the {@link BatchPacer}, and callers take turns. The
 * wait holds the clients' windows, so they send no faster. Confined to that loop.
 *
 * <p>An element is a pooled {@link DiskRead} whose key is the whole lookup frame.
 */
final class BatchCallerQueue {
  // While there are interactive lookups, which wait for at most one slice, and otherwise.
  private static final int PACED_SLICE_KEYS = 8;
  private static final int IDLE_SLICE_KEYS = 64;
  private static final int PACED_DISK_DEPTH = ReadScheduler.SLOT_COUNT / 4;
  private static final int IDLE_DISK_DEPTH = ReadScheduler.SLOT_COUNT;

  private static final int MAX_BYTES_PER_CALLER = 2 << 20;
  private static final int LOOKUP_OVERHEAD_BYTES = 200;

  /** A finished read wakes the loop earlier. */
  private static final long BUSY_DISK_DELAY_NANOS = 5_000_000;

  private static final class Backlog {
    final Caller caller;
    final ArrayDeque<DiskRead> lookups = new ArrayDeque<>();
    int byteCount;

    Backlog(Caller caller) {
      this.caller = caller;
    }
  }

  private final LookupWorker worker;
  private final BatchPacer pacer;
  private final SlowReadNotifier slowReads;
  private final IdentityHashMap<Caller, Backlog> backlogs = new IdentityHashMap<>();
  private final ArrayDeque<Backlog> turns = new ArrayDeque<>();
  private final ScratchBuffer frame = new ScratchBuffer(Frames.MAX_REQUEST_BYTES);
  private @Nullable Caller startingCaller;

  BatchCallerQueue(LookupWorker worker, BatchPacer pacer, SlowReadNotifier slowReads) {
    this.worker = worker;
    this.pacer = pacer;
    this.slowReads = slowReads;
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  /** Returns the caller whose queued lookup the worker is starting now, or null. */
  @Nullable Caller getStartingCaller() {
    return startingCaller;
  }

  /** Queues the lookup at {@code frameIndex}, unless it would wait for longer than it accepts. */
  boolean tryAddLookup(
      Caller caller,
      Requester requester,
      ScratchBuffer frames,
      int frameIndex,
      OpenPartition partition,
      long arrivalNanos,
      long nowNanos) {
    Backlog backlog = backlogs.get(caller);
    if (backlog == null) {
      backlog = new Backlog(caller);
      backlogs.put(caller, backlog);
      turns.addLast(backlog);
    } else if (backlog.byteCount >= MAX_BYTES_PER_CALLER
        || (pacer.isPacing(nowNanos)
            && backlog.lookups.size() * 1e9 / pacer.getKeysPerSecond()
                > (double) Frames.getLookupMaxWaitNanos(frames, frameIndex))) {
      return false;
    }
    DiskRead lookup = worker.getScheduler(partition.getDisk()).acquireRead();
    lookup.requester = requester;
    lookup.requestId = Frames.getRequestId(frames, frameIndex);
    lookup.partition = partition;
    lookup.keyLength = frames.getInt(frameIndex);
    lookup.key =
        lookup.keyLength <= DiskRead.POOLED_KEY_BYTES
            ? lookup.pooledKey
            : new byte[lookup.keyLength];
    frames.getBytes(frameIndex, lookup.key, 0, lookup.keyLength);
    lookup.arrivalNanos = arrivalNanos;
    lookup.timeoutNanos = Frames.getLookupTimeoutNanos(frames, frameIndex);
    requester.pendingLookupCount++;
    slowReads.addRead(lookup, nowNanos);
    backlog.lookups.addLast(lookup);
    backlog.byteCount += LOOKUP_OVERHEAD_BYTES + lookup.keyLength;
    return true;
  }

  /** Starts a slice if one is due. Returns the time until the next, or {@link Long#MAX_VALUE}. */
  long startSlice(long nowNanos) {
    long delayNanos = pacer.getDelayNanos(nowNanos);
    if (delayNanos > 0) {
      return delayNanos;
    }
    for (int remaining = turns.size(); remaining > 0; remaining--) {
      Backlog backlog = turns.removeFirst();
      boolean hasProgress = startLookups(backlog, nowNanos);
      if (backlog.lookups.isEmpty()) {
        backlogs.remove(backlog.caller);
      } else {
        turns.addLast(backlog);
      }
      if (hasProgress) {
        return turns.isEmpty() ? Long.MAX_VALUE : pacer.getDelayNanos(nowNanos);
      }
    }
    return BUSY_DISK_DELAY_NANOS;
  }

  /** Returns false if the first lookup of {@code backlog} must wait for its disk. */
  private boolean startLookups(Backlog backlog, long nowNanos) {
    boolean isPacing = pacer.isPacing(nowNanos);
    int startedCount = 0;
    int removedCount = 0;
    for (DiskRead lookup;
        startedCount < (isPacing ? PACED_SLICE_KEYS : IDLE_SLICE_KEYS)
            && removedCount < IDLE_SLICE_KEYS
            && (lookup = backlog.lookups.peekFirst()) != null;
        removedCount++) {
      ReadScheduler scheduler = worker.getScheduler(lookup.partition.getDisk());
      boolean isNeeded =
          !lookup.requester.isClosed() && nowNanos - lookup.arrivalNanos < lookup.timeoutNanos;
      if (isNeeded
          && scheduler.countPendingReads() >= (isPacing ? PACED_DISK_DEPTH : IDLE_DISK_DEPTH)) {
        break;
      }
      backlog.lookups.removeFirst();
      backlog.byteCount -= LOOKUP_OVERHEAD_BYTES + lookup.keyLength;
      SlowReadNotifier.removeRead(lookup);
      if (!lookup.requester.isClosed()) {
        startOrRefuse(backlog.caller, lookup, isNeeded, nowNanos);
      }
      lookup.requester.finishLookup();
      scheduler.releaseRead(lookup);
      startedCount += isNeeded ? 1 : 0;
    }
    pacer.recordBatchKeys(startedCount, nowNanos);
    return removedCount > 0;
  }

  private void startOrRefuse(Caller caller, DiskRead lookup, boolean isNeeded, long nowNanos) {
    try {
      if (isNeeded) {
        startingCaller = caller;
        frame.clear().writeBytes(lookup.key, 0, lookup.keyLength);
        worker.startLookups(lookup.requester, frame, lookup.arrivalNanos, nowNanos);
      } else {
        worker.writeError(lookup.requester, lookup.requestId, ErrorCode.OVERLOADED, null);
      }
      lookup.requester.scheduleFlush();
    } catch (RuntimeException | OutOfMemoryError e) {
      lookup.requester.handleFailure(e);
    } finally {
      startingCaller = null;
    }
  }
}

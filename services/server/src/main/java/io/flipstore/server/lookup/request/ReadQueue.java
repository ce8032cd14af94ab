package io.flipstore.server.lookup.request;

import io.flipstore.protocol.wire.Lane;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one lane that wait for a slot. Clients take turns, so one client's backlog does not
 * delay the others. Confined to one event loop.
 */
final class ReadQueue {
  private static final int MAX_BYTES_PER_CLIENT = 2 << 20;
  private static final int MAX_BYTES = 8 << 20;

  /** A client may queue this much whatever the others have queued. */
  private static final int MIN_BYTES_PER_CLIENT = 16 << 10;

  /** Bounds the sum of those reserves, since nothing limits the count of datagram clients. */
  private static final int MAX_RESERVED_BYTES = 4 * MAX_BYTES;

  private static final int READ_OVERHEAD_BYTES = 200;

  private static final class Backlog {
    final ArrayDeque<DiskRead> reads = new ArrayDeque<>(2);
    int byteCount;
    boolean isRunnable;
    long lastArrivalNanos;
    int lastArrivalCount;
  }

  /** By {@link Requester#getFairnessKey}. */
  private final IdentityHashMap<Object, Backlog> backlogs = new IdentityHashMap<>();

  private final ArrayDeque<Backlog> runnableBacklogs = new ArrayDeque<>();
  private int runnableReadCount;
  private int byteCount;

  /** Returns the count of reads, except those of clients that cannot take more replies. */
  int getRunnableReadCount() {
    return runnableReadCount;
  }

  /**
   * Returns an upper bound of the queued reads that start before a new one of {@code requester}.
   */
  int countReadsAhead(Requester requester) {
    Backlog backlog = runnableReadCount == 0 ? null : backlogs.get(requester.getFairnessKey());
    int turnCount = backlog == null ? 1 : backlog.reads.size() + 1;
    return Math.min(runnableReadCount, turnCount * runnableBacklogs.size());
  }

  /**
   * Returns the queued reads that start before {@code read} of a large batch. Keys that arrived
   * with it do not count, so that all of them are admitted or refused together.
   */
  int countReadsAheadOfBatch(DiskRead read) {
    Backlog backlog = runnableReadCount == 0 ? null : backlogs.get(read.requester.getFairnessKey());
    return backlog != null && backlog.isRunnable && backlog.lastArrivalNanos == read.arrivalNanos
        ? Math.max(0, runnableReadCount - backlog.lastArrivalCount)
        : runnableReadCount;
  }

  boolean isFull(Requester requester) {
    if (byteCount >= MAX_BYTES + MAX_RESERVED_BYTES) {
      return true;
    }
    Backlog backlog =
        byteCount < MAX_BYTES_PER_CLIENT ? null : backlogs.get(requester.getFairnessKey());
    return backlog != null
        && backlog.byteCount
            >= (byteCount < MAX_BYTES ? MAX_BYTES_PER_CLIENT : MIN_BYTES_PER_CLIENT);
  }

  void addRead(DiskRead read) {
    Backlog backlog = backlogs.computeIfAbsent(read.requester.getFairnessKey(), _ -> new Backlog());
    if (read.extent != null && read.lane != Lane.LARGE_VALUE) {
      // The lookup has already waited in this queue for its block read.
      backlog.reads.addFirst(read);
    } else {
      backlog.reads.addLast(read);
      backlog.lastArrivalCount =
          backlog.lastArrivalNanos == read.arrivalNanos ? backlog.lastArrivalCount + 1 : 1;
      backlog.lastArrivalNanos = read.arrivalNanos;
    }
    countRead(backlog, read, 1);
    resumeBacklog(backlog);
  }

  void resumeRequester(Requester requester) {
    Backlog backlog = backlogs.get(requester.getFairnessKey());
    if (backlog != null) {
      resumeBacklog(backlog);
    }
  }

  /**
   * Returns the next read. A client that cannot take more replies is skipped until it is resumed.
   */
  @Nullable DiskRead pollRead() {
    for (Backlog backlog; (backlog = runnableBacklogs.pollFirst()) != null; ) {
      DiskRead read = backlog.reads.getFirst();
      if (read.requester.isClosed() || read.requester.hasCapacity(read.partition.getDisk())) {
        return removeRead(backlog);
      }
      backlog.isRunnable = false;
      runnableReadCount -= backlog.reads.size();
    }
    return null;
  }

  private DiskRead removeRead(Backlog backlog) {
    DiskRead read = backlog.reads.removeFirst();
    countRead(backlog, read, -1);
    DiskRead next = backlog.reads.peekFirst();
    if (next == null) {
      backlogs.remove(read.requester.getFairnessKey());
    } else if (read.lane == Lane.BATCH && next.arrivalNanos == read.arrivalNanos) {
      // Keys that arrived together share a turn: interleaved batches would all finish last.
      runnableBacklogs.addFirst(backlog);
    } else {
      runnableBacklogs.addLast(backlog);
    }
    return read;
  }

  private void resumeBacklog(Backlog backlog) {
    if (!backlog.isRunnable) {
      backlog.isRunnable = true;
      runnableReadCount += backlog.reads.size();
      runnableBacklogs.addLast(backlog);
    }
  }

  private void countRead(Backlog backlog, DiskRead read, int sign) {
    int fieldsBytes = read.fields == null ? 0 : read.fields.getMemoryBytes();
    int bytes = sign * (READ_OVERHEAD_BYTES + read.keyLength + fieldsBytes);
    backlog.byteCount += bytes;
    byteCount += bytes;
    runnableReadCount += backlog.isRunnable ? sign : 0;
  }
}

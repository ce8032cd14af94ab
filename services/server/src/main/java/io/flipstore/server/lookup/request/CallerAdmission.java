package io.flipstore.server.lookup.request;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.traffic.Caller;
import io.flipstore.server.lookup.traffic.TrafficRecorder;
import org.jspecify.annotations.Nullable;

/**
 * Counts the lookups of one event loop, and applies their callers' limits. Confined to that loop.
 */
final class CallerAdmission {
  private final SharedState shared;
  private final LookupWorker worker;
  private final TrafficRecorder recorder;
  private final BatchCallerQueue batchQueue;
  private long sampledArrivalNanos;

  CallerAdmission(SharedState shared, LookupWorker worker, SlowReadNotifier slowReads) {
    this.shared = shared;
    this.worker = worker;
    recorder = new TrafficRecorder(shared.traffic);
    batchQueue = new BatchCallerQueue(worker, shared.batchPacer, slowReads);
  }

  /** Returns whether the worker's current lookup comes from the queue of batch callers. */
  boolean isStartingQueuedLookup() {
    return batchQueue.getStartingCaller() != null;
  }

  /**
   * Returns the caller of lookup {@code index} if it may start now. Otherwise refuses or queues the
   * lookup, and returns null.
   */
  @Nullable Caller admitLookup(
      Requester requester,
      LookupBatch batch,
      int index,
      String table,
      boolean isSuppressed,
      OpenPartition partition,
      long arrivalNanos,
      long nowNanos) {
    Caller caller = batchQueue.getStartingCaller();
    if (caller != null) {
      return caller;
    }
    ScratchBuffer frames = batch.frames;
    int frameIndex = batch.frameIndexes[index];
    caller = requester.caller;
    long cachedCount = 0;
    if (Frames.hasLookupOrigin(frames, frameIndex)) {
      caller =
          shared.traffic.callers.getProxiedCaller(
              Frames.getLookupCallerId(frames, frameIndex), caller);
      cachedCount = Frames.getLookupCachedCount(frames, frameIndex);
    }
    if (isSuppressed) {
      recorder.countLookup(caller, table); // Its key must not be listed among the hot ones.
    } else {
      recorder.recordLookup(
          caller,
          table,
          batch.hashes[index],
          frames.array(),
          frameIndex + Frames.LOOKUP_KEY_OFFSET,
          batch.keyLengths[index],
          cachedCount);
    }
    if (!caller.tryAcquireKey(nowNanos)) {
      writeRateError(requester, Frames.getRequestId(frames, frameIndex), caller);
      return null;
    }
    if (caller.isBatch()) {
      if (!batchQueue.tryAddLookup(
          caller, requester, frames, frameIndex, partition, arrivalNanos, nowNanos)) {
        worker.writeError(
            requester, Frames.getRequestId(frames, frameIndex), ErrorCode.OVERLOADED, null);
      }
      return null;
    }
    return caller;
  }

  /** Gives the pacer one sample for the lookups that arrived together and need no disk. */
  void recordMemoryHit(Caller caller, long arrivalNanos, long nowNanos) {
    if (arrivalNanos != sampledArrivalNanos && !caller.isBatch()) {
      sampledArrivalNanos = arrivalNanos;
      shared.batchPacer.recordInteractiveLatency(nowNanos - arrivalNanos, nowNanos);
    }
  }

  /** Implements {@link LookupWorker#startBatchLookups}. */
  long startBatchLookups() {
    recorder.flushCounts();
    return batchQueue.isEmpty() ? Long.MAX_VALUE : batchQueue.startSlice(shared.clock.getAsLong());
  }

  private void writeRateError(Requester requester, int requestId, Caller caller) {
    shared.statistics.recordError(ErrorCode.RATE_LIMITED);
    String message = caller.getRateError();
    new ErrorReply(ErrorCode.RATE_LIMITED, shared.relay.getRevision(), 0, message)
        .writeFrame(
            requester.getBuffer(LookupWorker.MAX_ERROR_FRAME_BYTES + message.length()), requestId);
  }
}

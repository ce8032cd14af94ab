package io.flipstore.client.internal.retry;

import io.flipstore.client.internal.balancing.SendWindow;
import io.flipstore.client.internal.routing.WarmUp;
import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.wire.AnswerDetails;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** One lookup frame sent to one server. It is queued while it holds a slot of its window. */
final class Attempt extends TimerQueue.Entry implements LookupFrame {
  enum Outcome {
    /** It completed its lookup. */
    FIRST_ANSWER,

    /** It was answered after its lookup had ended. */
    LATE_ANSWER,

    /** The server sent an error, and is not asked again. */
    ERROR,

    /** The same server may be asked again: on a new connection, or in another lane. */
    REPEATABLE
  }

  final KeyLookup lookup;
  final Lane lane;
  final Endpoint endpoint;
  final SendWindow<KeyLookup> window;
  final long sentNanos;
  final @Nullable Attempt previous;

  /** Whether its latency describes the server, and not the size of the call. */
  final boolean isLatencySample;

  /** Whether an earlier attempt was in flight when it was sent. */
  final boolean isHedge;

  @Nullable ErrorCode errorCode;

  /** Null while it is in flight. */
  @Nullable Outcome outcome;

  /** Whether a later attempt was answered first. */
  boolean hasLost;

  /** Whether its lookup has moved to another lane, and so no longer counts it as in flight. */
  boolean isSuperseded;

  /** The {@link AnswerDetails} of its answer. */
  long answerDetails = AnswerDetails.NONE;

  private int requestId;

  Attempt(KeyLookup lookup, SendWindow<KeyLookup> window, long sentNanos) {

    this.lookup = lookup;
    this.window = window;
    this.sentNanos = sentNanos;
    lane = lookup.lane;
    endpoint = window.backend.endpoint;
    previous = lookup.lastAttempt;
    isHedge = lookup.inFlightCount > 0;
    isLatencySample =
        lane == Lane.INTERACTIVE
            || (lane == Lane.BATCH && window.isIdle() && !lookup.request.getCaller().isBatch());
  }

  /** Returns the part of its wait that the client's own lookups do not explain. */
  long getOverdueNanos(long nowNanos) {
    long elapsedNanos = nowNanos - sentNanos;
    return switch (lane) {
      case INTERACTIVE -> elapsedNanos;
      case BATCH -> Math.min(elapsedNanos, window.getStallNanos(nowNanos));
      // A duplicate of a large value is too costly unless the lookup would fail without it.
      case LARGE_VALUE ->
          endpoint.isSendingLargeValues(nowNanos) && !isTransferTooSlow(nowNanos)
              ? 0
              : elapsedNanos;
    };
  }

  private boolean isTransferTooSlow(long nowNanos) {
    Request<?> request = lookup.request;
    return endpoint.predictValueNanos(requestId, request.timeoutNanos / 8, nowNanos)
        > Math.max(0, request.getRemainingNanos(nowNanos));
  }

  /** Returns whether its lookup has used so much of its time that only one more try fits. */
  boolean isAtRisk(long nowNanos) {
    long waitNanos = nowNanos - lookup.firstSentNanos;
    return waitNanos > lookup.request.getRemainingNanos(lookup.firstSentNanos) / 5 * 2
        && nowNanos - sentNanos > waitNanos / 8
        && getOverdueNanos(nowNanos) > 0;
  }

  /** Returns whether it is about to fail a batch that is almost complete. */
  boolean isStraggler(long nowNanos) {
    return lookup.tokenCount == 0
        && lookup.request.unansweredCount <= lookup.request.keys.length / 4
        && isAtRisk(nowNanos);
  }

  @Override
  public boolean isWarmUp() {
    return lookup.version == WarmUp.VERSION;
  }

  @Override
  public Lane getLane() {
    return lane;
  }

  @Override
  public boolean isNeeded() {
    return !lookup.isDone && !isSuperseded;
  }

  @Override
  public long getRemainingNanos(long nowNanos) {
    return lookup.request.getRemainingNanos(nowNanos);
  }

  @Override
  public void recordAnswerDetails(long details) {
    answerDetails = details;
  }

  @Override
  public void writeFrame(ByteBuf out, int requestId) {
    this.requestId = requestId;
    if (isWarmUp()) {
      Frames.writeHeader(out, FrameType.PING, requestId, 0);
      return;
    }
    Request<?> request = lookup.request;
    int frameIndex = out.writerIndex();
    Frames.writeTimedLookup(
        out,
        requestId,
        lookup.version,
        lookup.buildId,
        request.keys[lookup.keyIndex],
        request.getRemainingNanos(sentNanos),
        request.getMaxWaitNanos(/* isRetry= */ previous != null, sentNanos),
        lane);
    long callerId = request.getCaller().id();
    int cachedCount = previous == null ? lookup.cachedCount : 0;
    if (endpoint.acceptsLookupFlags()) {
      FieldSelection fields = request.findSentFields(lookup.keyIndex);
      if (fields != null) {
        Frames.addLookupFields(out, frameIndex, fields);
      }
      if (callerId != 0 || cachedCount > 0) {
        Frames.addLookupOrigin(out, frameIndex, callerId, cachedCount);
      }
      if (lane != Lane.LARGE_VALUE) {
        Frames.requestAnswerDetails(out, frameIndex);
      }
    }
  }
}

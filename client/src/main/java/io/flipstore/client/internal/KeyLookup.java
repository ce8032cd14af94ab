package io.flipstore.client.internal;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/** The lookup of one key in one version, across all its attempts. */
final class KeyLookup extends TimerQueue.Entry {
  final Request<?> request;
  final int keyIndex;
  final long version;
  final long buildId;
  final int partition;

  Lane lane;

  /** The replica to which it was last sent or queued. */
  @Nullable Endpoint lastEndpoint;

  @Nullable Attempt lastAttempt;
  int attemptCount;
  int inFlightCount;
  boolean isDone;

  @Nullable ErrorCode lastErrorCode;
  long successorVersion;
  long highestServerRevision;

  /** Whether a server refused the version because its routing is older than the client's. */
  boolean isServerBehind;

  KeyLookup(Request<?> request, int keyIndex, long version, long buildId, int partition) {
    this.request = request;
    this.keyIndex = keyIndex;
    this.version = version;
    this.buildId = buildId;
    this.partition = partition;
    lane = request.getLane();
  }

  void markDone() {

    isDone = true;
    cancelTimer();
  }

  void recordError(ErrorReply error) {
    lastErrorCode = error.code();
    successorVersion = Math.max(successorVersion, error.successorVersion());
    highestServerRevision = Math.max(highestServerRevision, error.routingRevision());
  }

  boolean isRefusedAsOverloaded() {
    return lastErrorCode == ErrorCode.OVERLOADED;
  }

  /**
   * Returns how long its last replica has left it unanswered if that is in {@code zone}, otherwise
   * 0.
   */
  long getLostNanos(String zone, long nowNanos) {
    if (lastEndpoint == null || !lastEndpoint.zone.equals(zone)) {
      return 0;
    }
    return isRefusedAsOverloaded()
        ? request.timeoutNanos / 4
        : Math.max(
            lastEndpoint.getReplyWaitNanos(nowNanos),
            lastAttempt == null ? 0 : nowNanos - lastAttempt.sentNanos);
  }

  boolean hasTried(Endpoint endpoint) {
    for (Attempt attempt = lastAttempt; attempt != null; attempt = attempt.previous) {
      if (attempt.endpoint == endpoint && !attempt.isRepeatable) {
        return true;
      }
    }
    return false;
  }
}

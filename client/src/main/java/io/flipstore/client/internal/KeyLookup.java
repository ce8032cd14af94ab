package io.flipstore.client.internal;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import org.jspecify.annotations.Nullable;

/** The lookup of one key in one version, across all its attempts. */
final class KeyLookup extends TimerQueue.Entry {
  final Request<?> request;
  final int keyIndex;
  final long version;
  final long buildId;
  final int partition;

  @Nullable Attempt lastAttempt;
  int attemptCount;
  int inFlightCount;
  boolean isDone;

  /** The window that admitted this lookup, which holds one of its slots until it is done. */
  @Nullable FailoverWindow failoverWindow;

  /** Whether the first attempt's latency is still to be reported to the hedge policy. */
  boolean isLatencySample;

  /** Whether every replica of the own zone and the fallback groups is down or has refused it. */
  boolean needsLastResort;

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
  }

  void markDone() {
    if (!isDone && failoverWindow != null) {
      failoverWindow.releaseSlot();
    }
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

  boolean hasTried(Endpoint endpoint) {
    for (Attempt attempt = lastAttempt; attempt != null; attempt = attempt.previous) {
      if (attempt.endpoint == endpoint && !attempt.isRepeatable) {
        return true;
      }
    }
    return false;
  }
}

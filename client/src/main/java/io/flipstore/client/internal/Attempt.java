package io.flipstore.client.internal;

import io.flipstore.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/** One lookup frame sent to one server. It is queued while it holds a slot of its window. */
final class Attempt extends TimerQueue.Entry {

  final KeyLookup lookup;
  final Lane lane;
  final Endpoint endpoint;
  final SendWindow window;
  final long sentNanos;
  final @Nullable Attempt previous;

  /** Whether its latency describes the server, and not the size of the call. */
  final boolean isLatencySample;

  int requestId;

  /** The longest acceptable wait in the queue of the server. */
  long maxWaitNanos;

  /** Whether the same server may be asked again: on a new connection, or in another lane. */
  boolean isRepeatable;

  Attempt(KeyLookup lookup, SendWindow window, long sentNanos) {
    this.lookup = lookup;
    this.window = window;
    this.sentNanos = sentNanos;
    lane = lookup.lane;
    endpoint = window.endpoint;
    previous = lookup.lastAttempt;
    isLatencySample = lane == Lane.INTERACTIVE || (lane == Lane.BATCH && window.isIdle());
  }

  /**
   * Returns whether no reply is expected any more: the server is unusable, or has passed over this
   * read for most of its time.
   */
  boolean isLost(long nowNanos) {
    return !endpoint.isUsable(nowNanos)
        || (lane != Lane.LARGE_VALUE
            && nowNanos - sentNanos > lookup.request.getRemainingNanos(sentNanos) / 3 * 2
            && (window.hasReplyToLaterAttempt(this)
                || window.getStallNanos(nowNanos) > (nowNanos - sentNanos) / 8));
  }

  /** Returns whether a whole batch may fail because this key has used half of its time. */
  boolean isAtRisk(long nowNanos) {
    return lane == Lane.BATCH
        && nowNanos - sentNanos > lookup.request.getRemainingNanos(sentNanos) / 2;
  }

  /** Returns the part of its wait that the client's own lookups do not explain. */
  long getOverdueNanos(long nowNanos) {
    long elapsedNanos = nowNanos - sentNanos;
    return switch (lane) {
      case INTERACTIVE -> elapsedNanos;
      case BATCH -> Math.min(elapsedNanos, window.getStallNanos(nowNanos));
      case LARGE_VALUE -> Math.min(elapsedNanos, endpoint.getReplyWaitNanos(nowNanos));
    };
  }
}

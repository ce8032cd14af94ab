package io.flipstore.client.internal;

import io.flipstore.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/** One lookup frame sent to one server. It is queued while it holds a slot of its window. */
final class Attempt extends TimerQueue.Entry {
  /** The part of a batch key's wait that counts although other keys are being answered. */
  private static final int BATCH_WAIT_DIVISOR = 8;

  final KeyLookup lookup;
  final Lane lane;
  final Endpoint endpoint;
  final SendWindow window;
  final long sentNanos;
  final @Nullable Attempt previous;

  /** Whether its latency describes the server, and not the size of the call. */
  final boolean isLatencySample;

  int requestId;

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

  /** Returns the part of its wait that the client's own lookups do not explain. */
  long getOverdueNanos(long nowNanos) {
    long elapsedNanos = nowNanos - sentNanos;
    return switch (lane) {
      case INTERACTIVE -> elapsedNanos;
      case BATCH ->
          Math.max(
              elapsedNanos / BATCH_WAIT_DIVISOR,
              Math.min(elapsedNanos, window.getStallNanos(nowNanos)));
      case LARGE_VALUE -> Math.min(elapsedNanos, endpoint.getSilenceNanos(nowNanos));
    };
  }
}

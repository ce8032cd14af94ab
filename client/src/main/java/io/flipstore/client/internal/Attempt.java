package io.flipstore.client.internal;

import org.jspecify.annotations.Nullable;

/** One LOOKUP frame sent to one server. */
final class Attempt extends TimerQueue.Entry {
  final KeyLookup lookup;
  final Endpoint endpoint;
  final long sentNanos;
  final @Nullable Attempt previous;
  int requestId;

  /** Whether it was sent because the previous attempt exceeded the failover delay. */
  boolean isFailover;

  /** Whether the connection closed before the reply, so that a new connection may be tried. */
  boolean isRepeatable;

  Attempt(KeyLookup lookup, Endpoint endpoint, long sentNanos) {
    this.lookup = lookup;
    this.endpoint = endpoint;
    this.sentNanos = sentNanos;
    this.previous = lookup.lastAttempt;
  }
}

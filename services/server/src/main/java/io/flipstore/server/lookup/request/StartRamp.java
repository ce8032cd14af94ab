package io.flipstore.server.lookup.request;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The share of its lookups that a restarted server asks clients to send to other replicas, while it
 * accepts their connections and compiles the code that its warm-up lacks. Thread-safe. See
 * journal/warm-start.md.
 */
final class StartRamp {
  /** Clients learn the share from replies, so some lookups must arrive. */
  private static final double MAX_SHARE = 0.95;

  /** Includes about a second until the server has leases and clients have the new routing. */
  private static final long DURATION_NANOS = SECONDS.toNanos(6);

  private static final double DESCENT_NANOS = (double) SECONDS.toNanos(5);

  private volatile long endNanos;

  StartRamp(long nowNanos) {
    endNanos = nowNanos;
  }

  void start(long nowNanos) {
    endNanos = nowNanos + DURATION_NANOS;
  }

  /** Has no branch, whose first change would discard the caller's compiled code. */
  double getLoadShare(long nowNanos) {
    return Math.min(MAX_SHARE, Math.max(0, (double) (endNanos - nowNanos) / DESCENT_NANOS));
  }
}

package io.flipstore.coordinator.api;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which one token makes the audit log grow, which shares a disk with the state.
 * No line is dropped: the token's requests are refused until its lines are within the rate again.
 * Thread-safe.
 */
final class AuditThrottle {
  static final long BYTES_PER_SECOND = 4 << 10;
  static final long BURST_BYTES = 4 << 20;

  /** When each token's lines would all have been written at {@link #BYTES_PER_SECOND}. */
  private final Map<String, Long> endNanosByToken = new HashMap<>();

  /** Returns how long the token's next change must wait. */
  long getDelayNanos(String tokenName, long nowNanos) {
    return reserveDelayNanos(tokenName, 0, nowNanos);
  }

  /** Counts a line, and returns how long the token's next change must wait. */
  synchronized long reserveDelayNanos(String tokenName, long byteCount, long nowNanos) {
    long backlogNanos =
        Math.max(0, endNanosByToken.getOrDefault(tokenName, nowNanos) - nowNanos)
            + toNanos(byteCount);
    endNanosByToken.put(tokenName, nowNanos + backlogNanos);
    return Math.max(0, backlogNanos - toNanos(BURST_BYTES));
  }

  private static long toNanos(long byteCount) {
    return TimeUnit.SECONDS.toNanos(byteCount) / BYTES_PER_SECOND;
  }
}

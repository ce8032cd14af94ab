package io.flipstore.client.internal;

/**
 * The spacing of the lookups that callers send themselves. Guarded by the event loop's lock. See
 * journal/client-cpu.md.
 */
final class SubmissionRate {
  /** Calls this close together share a wake-up and their packets if the event loop sends them. */
  private static final long BURST_GAP_NANOS = 20_000;

  private static final long MAX_GAP_NANOS = 100_000_000;

  private long lastSendNanos;
  private long meanGapNanos = MAX_GAP_NANOS;

  SubmissionRate(long nowNanos) {
    lastSendNanos = nowNanos - MAX_GAP_NANOS;
  }

  boolean isBurst(long nowNanos) {
    return nowNanos - lastSendNanos < BURST_GAP_NANOS;
  }

  /** {@code nowNanos} is the end of the send. */
  void recordSend(long nowNanos) {
    meanGapNanos += (Math.min(MAX_GAP_NANOS, nowNanos - lastSendNanos) - meanGapNanos) / 8;
    lastSendNanos = nowNanos;
  }

  /** Returns whether the next lookup is likely to come within {@code delayNanos}. */
  boolean expectsSendWithin(long delayNanos, long nowNanos) {
    return meanGapNanos < delayNanos && nowNanos - lastSendNanos < delayNanos;
  }
}

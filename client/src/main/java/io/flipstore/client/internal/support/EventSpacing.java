package io.flipstore.client.internal.support;

/**
 * The moving average of the time between events. It only guides a choice between two correct
 * alternatives, so threads may share it without synchronization.
 */
public final class EventSpacing {
  private static final long MAX_GAP_NANOS = 100_000_000;

  private long lastEventNanos;
  private long meanGapNanos = MAX_GAP_NANOS;

  public EventSpacing(long nowNanos) {
    lastEventNanos = nowNanos - MAX_GAP_NANOS;
  }

  public void recordEvent(long nowNanos) {
    long gapNanos = Math.max(0, Math.min(MAX_GAP_NANOS, nowNanos - lastEventNanos));
    meanGapNanos += (gapNanos - meanGapNanos) / 8;
    lastEventNanos = nowNanos;
  }

  public long getMeanGapNanos() {
    return meanGapNanos;
  }

  public long getNanosSinceEvent(long nowNanos) {
    return nowNanos - lastEventNanos;
  }
}

package io.flipstore.protocol.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The server's half of congestion control, for one read queue. Confined to its event loop.
 *
 * <p>As in CoDel, the queue is congested if even the fastest read of an interval took much longer
 * than the disk's own minimum, which a pause, an outlier or a slow device does not cause. Each such
 * interval raises the {@link LoadSignal}, which falls with time, so the load that stays converges
 * on what the disk can answer without a standing queue.
 */
public final class CongestionDetector {
  private static final long TARGET_NANOS = MILLISECONDS.toNanos(2);
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final int MIN_INTERVAL_READS = 4;

  /** A device that is still slow when this share of its load has left has no queue. */
  private static final double DRAINED_SHARE = 0.9;

  /** A batch waits behind its own keys, so only a much longer wait is a sign of congestion. */
  private static final int BATCH_WAIT_DIVISOR = 64;

  private static final long SERVICE_TIME_LIFETIME_NANOS = SECONDS.toNanos(1);

  private final LoadSignal signal = new LoadSignal();

  private long baseReadNanos = Long.MAX_VALUE;

  // The current interval.
  private long startNanos;
  private long busyNanos;
  private int readCount;
  private long minReadNanos = Long.MAX_VALUE;
  private long minLatencyNanos = Long.MAX_VALUE;
  private boolean wasAlwaysBacklogged = true;
  private long lastCompletionNanos;

  // The time per read at saturation.
  private long serviceNanos;
  private long lastServiceSampleNanos;
  private long lastSaturationNanos;

  public LoadSignal getSignal() {
    return signal;
  }

  /**
   * Returns the time that {@code aheadCount} reads will take, or 0 if the queue was not saturated
   * recently. Without saturation, the completion rate does not show the capacity.
   */
  public long predictWaitNanos(int aheadCount, long nowNanos) {
    return nowNanos - lastSaturationNanos < SERVICE_TIME_LIFETIME_NANOS
        ? aheadCount * serviceNanos
        : 0;
  }

  /** Records a completed read; {@code isBacklogged} is whether others are waiting for a slot. */
  public void recordRead(
      Lane lane, long arrivalNanos, long submitNanos, boolean isBacklogged, long nowNanos) {
    long latencyNanos =
        nowNanos
            - submitNanos
            + (submitNanos - arrivalNanos) / (lane == Lane.BATCH ? BATCH_WAIT_DIVISOR : 1);
    busyNanos += Math.min(latencyNanos, nowNanos - lastCompletionNanos);
    lastCompletionNanos = nowNanos;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    minReadNanos = Math.min(minReadNanos, nowNanos - submitNanos);
    wasAlwaysBacklogged &= isBacklogged;
    if (++readCount >= MIN_INTERVAL_READS && nowNanos - startNanos >= MIN_INTERVAL_NANOS) {
      finishInterval(nowNanos);
    }
  }

  /** Records that a read could have ended in {@code latencyNanos} during the current interval. */
  public void recordLatencyBound(long latencyNanos) {
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
  }

  private void finishInterval(long nowNanos) {
    if (minReadNanos < baseReadNanos || signal.getShare(nowNanos) > DRAINED_SHARE) {
      baseReadNanos = minReadNanos;
    }
    boolean isCongested = minLatencyNanos > baseReadNanos + baseReadNanos / 2 + TARGET_NANOS;
    if (isCongested) {
      signal.raiseShare(nowNanos);
    }
    if (isCongested || wasAlwaysBacklogged) {
      // The lower of two samples, because one of them may include a pause.
      long sampleNanos = busyNanos / readCount;
      serviceNanos = Math.min(sampleNanos, lastServiceSampleNanos);
      lastServiceSampleNanos = sampleNanos;
      lastSaturationNanos = nowNanos;
    }
    startNanos = nowNanos;
    busyNanos = 0;
    readCount = 0;
    minLatencyNanos = Long.MAX_VALUE;
    minReadNanos = Long.MAX_VALUE;
    wasAlwaysBacklogged = true;
  }
}

package io.flipstore.server.lookup.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides how many event loops serve connections. Waking an idle loop costs more CPU than a lookup
 * does, so it is as few as the load allows; see journal/server-cpu.md. Thread-safe.
 */
public final class LoopScaler {
  private static final boolean IS_FIXED = Boolean.getBoolean("x.fixed");
  private static final int GROWTH_FACTOR = 4;

  /** The time in which connections reach the added loops. */
  private static final long MIN_GROWTH_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final long MIN_SHRINK_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final long MAX_SHRINK_DELAY_NANOS = SECONDS.toNanos(32);

  /**
   * Saturation this soon after a shrink doubles the delay, because each such cycle delays lookups.
   */
  private static final long PREMATURE_SHRINK_NANOS = SECONDS.toNanos(2);

  private static final double MAX_BUSY_SHARE = 0.9;

  private final int maxCount;
  private volatile int activeCount = 1;
  private volatile long saturationNanos;
  private long growthNanos;
  private long shrinkNanos;
  private long shrinkDelayNanos = MIN_SHRINK_DELAY_NANOS;

  /** Whether the last change removed loops. */
  private boolean hasShrunk;

  public LoopScaler(int maxCount, long nowNanos) {
    this.maxCount = maxCount;
    saturationNanos = nowNanos;
    growthNanos = nowNanos - MIN_GROWTH_INTERVAL_NANOS;
  }

  public int getActiveCount() {
    return IS_FIXED ? maxCount : activeCount;
  }

  public void recordSaturation(long nowNanos) {
    saturationNanos = nowNanos;
    if (activeCount < maxCount) {
      addLoops(nowNanos);
    }
  }

  /** Records how many loops were busy on average in the last interval. */
  public synchronized void recordLoad(double busyLoopCount, long nowNanos) {
    int neededCount = Math.max(1, (int) Math.ceil(busyLoopCount / MAX_BUSY_SHARE));
    if (nowNanos - saturationNanos >= shrinkDelayNanos && neededCount < activeCount) {
      activeCount = neededCount;
      shrinkNanos = nowNanos;
      hasShrunk = true;
    }
  }

  private synchronized void addLoops(long nowNanos) {
    if (nowNanos - growthNanos >= MIN_GROWTH_INTERVAL_NANOS) {
      if (hasShrunk) {
        shrinkDelayNanos =
            nowNanos - shrinkNanos < PREMATURE_SHRINK_NANOS
                ? Math.min(2 * shrinkDelayNanos, MAX_SHRINK_DELAY_NANOS)
                : MIN_SHRINK_DELAY_NANOS;
      }
      hasShrunk = false;
      growthNanos = nowNanos;
      activeCount = Math.min(maxCount, activeCount * GROWTH_FACTOR);
    }
  }
}

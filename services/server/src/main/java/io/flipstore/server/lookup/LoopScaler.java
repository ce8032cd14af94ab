package io.flipstore.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides how many event loops serve connections. Waking an idle loop costs more CPU than a lookup
 * does, so it is as few as the load allows; see journal/server-cpu.md. Thread-safe.
 */
final class LoopScaler {
  private static final int GROWTH_FACTOR = 4;

  /** The time in which connections reach the added loops. */
  private static final long MIN_GROWTH_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final long SHRINK_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final double MAX_BUSY_SHARE = 0.9;

  private final int maxCount;
  private volatile int activeCount = 1;
  private volatile long saturationNanos;
  private long growthNanos;

  LoopScaler(int maxCount, long nowNanos) {
    this.maxCount = maxCount;
    saturationNanos = nowNanos;
    growthNanos = nowNanos - MIN_GROWTH_INTERVAL_NANOS;
  }

  int getActiveCount() {
    return activeCount;
  }

  void recordSaturation(long nowNanos) {
    saturationNanos = nowNanos;
    if (activeCount < maxCount) {
      addLoops(nowNanos);
    }
  }

  /** Records how many loops were busy on average in the last interval. */
  synchronized void recordLoad(double busyLoopCount, long nowNanos) {
    if (nowNanos - saturationNanos >= SHRINK_DELAY_NANOS) {
      activeCount = Math.clamp((long) Math.ceil(busyLoopCount / MAX_BUSY_SHARE), 1, activeCount);
    }
  }

  private synchronized void addLoops(long nowNanos) {
    if (nowNanos - growthNanos >= MIN_GROWTH_INTERVAL_NANOS) {
      growthNanos = nowNanos;
      activeCount = Math.min(maxCount, activeCount * GROWTH_FACTOR);
    }
  }
}

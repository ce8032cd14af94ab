package io.flipstore.server.lookup.traffic;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sets the rate at which a server starts the lookups of batch callers, so that the p99 of its
 * interactive lookups stays where it is without them. Thread-safe.
 *
 * <p>An interactive lookup is late if its wait for the event loop, or for the disk, exceeds a
 * threshold. The rate rises while under 1% are late, and falls otherwise. Without batch lookups,
 * the threshold moves toward the latency that 0.5% exceed. It also rises while the rate is at its
 * minimum. So it follows the hardware, the load and swaps. Without interactive lookups there is no
 * limit. See journal/caller-limits.md.
 */
public final class BatchPacer {
  static final double MIN_KEYS_PER_SECOND = 2_000;
  private static final double INITIAL_KEYS_PER_SECOND = 10_000;
  private static final double MAX_LATE_FRACTION = 0.01;
  private static final double BASELINE_LATE_FRACTION = 0.005;

  /**
   * One stall makes all lookups of an update late, whatever the rate. It must not count for more.
   */
  private static final double MAX_COUNTED_LATE_FRACTION = 0.15;

  /** A shorter wait is lost in the rest of a round trip. */
  private static final long MIN_THRESHOLD_NANOS = 250_000;

  private static final long UPDATE_INTERVAL_NANOS = 20_000_000;
  private static final double MAX_STEP_SECONDS = 0.2;
  private static final long IDLE_NANOS = 1_000_000_000;

  // The relative change per second while no lookup is late, and the largest in one update.
  private static final double RATE_GAIN = 1.5;
  private static final double MAX_RATE_STEP = 0.7;
  private static final double THRESHOLD_GAIN = 0.2;
  private static final double MAX_THRESHOLD_STEP = 0.2;

  /** Makes up for timers that fire late. */
  private static final long MAX_CREDIT_NANOS = 500_000;

  private final LongAdder samples = new LongAdder();
  private final LongAdder lateSamples = new LongAdder();
  private final LongAdder startedKeys = new LongAdder();
  private final AtomicLong nextStartNanos;
  private final AtomicLong updateNanos;
  private volatile long thresholdNanos = MIN_THRESHOLD_NANOS;
  private volatile double keysPerSecond = INITIAL_KEYS_PER_SECOND;
  private volatile long lastInteractiveNanos;
  private long lastBatchNanos;

  public BatchPacer(long nowNanos) {
    nextStartNanos = new AtomicLong(nowNanos);
    updateNanos = new AtomicLong(nowNanos);
    lastInteractiveNanos = nowNanos - IDLE_NANOS;
    lastBatchNanos = nowNanos - IDLE_NANOS;
  }

  public void recordInteractiveLatency(long latencyNanos, long nowNanos) {
    samples.increment();
    if (latencyNanos > thresholdNanos) {
      lateSamples.increment();
    }
    long previousNanos = updateNanos.get();
    if (nowNanos - previousNanos >= UPDATE_INTERVAL_NANOS
        && updateNanos.compareAndSet(previousNanos, nowNanos)) {
      updateRate((nowNanos - previousNanos) / 1e9, nowNanos);
    }
  }

  /** Returns whether the server has had interactive lookups in the last second. */
  public boolean isPacing(long nowNanos) {
    return nowNanos - lastInteractiveNanos < IDLE_NANOS;
  }

  /** Returns the rate that applies while it {@linkplain #isPacing is pacing}. */
  public double getKeysPerSecond() {
    return keysPerSecond;
  }

  /** Returns the time until batch lookups may start, or 0. */
  public long getDelayNanos(long nowNanos) {
    return isPacing(nowNanos) ? Math.max(0, nextStartNanos.get() - nowNanos) : 0;
  }

  public void recordBatchKeys(int keyCount, long nowNanos) {
    if (isPacing(nowNanos)) {
      startedKeys.add(keyCount);
      nextStartNanos.accumulateAndGet(nowNanos - MAX_CREDIT_NANOS, Math::max);
      nextStartNanos.addAndGet((long) (keyCount * 1e9 / keysPerSecond));
    }
  }

  private synchronized void updateRate(double elapsedSeconds, long nowNanos) {
    lastInteractiveNanos = nowNanos;
    double lateFraction =
        Math.min(
            MAX_COUNTED_LATE_FRACTION,
            (double) lateSamples.sumThenReset() / (double) Math.max(1, samples.sumThenReset()));
    double startedKeysPerSecond = (double) startedKeys.sumThenReset() / elapsedSeconds;
    if (startedKeysPerSecond > 0) {
      lastBatchNanos = nowNanos;
    }
    double stepSeconds = Math.min(elapsedSeconds, MAX_STEP_SECONDS);
    double rate = keysPerSecond;
    boolean isBatchIdle = nowNanos - lastBatchNanos >= IDLE_NANOS;
    boolean isLate = lateFraction > MAX_LATE_FRACTION;
    if (isBatchIdle || (isLate && rate <= MIN_KEYS_PER_SECOND)) {
      double step = THRESHOLD_GAIN * stepSeconds * (lateFraction / BASELINE_LATE_FRACTION - 1);
      thresholdNanos =
          Math.max(
              MIN_THRESHOLD_NANOS,
              (long) ((double) thresholdNanos * Math.exp(Math.min(step, MAX_THRESHOLD_STEP))));
      keysPerSecond = isBatchIdle ? INITIAL_KEYS_PER_SECOND : rate;
    } else if (isLate || startedKeysPerSecond >= rate / 2) {
      double step = RATE_GAIN * stepSeconds * (1 - lateFraction / MAX_LATE_FRACTION);
      keysPerSecond =
          Math.max(MIN_KEYS_PER_SECOND, rate * Math.exp(Math.max(step, -MAX_RATE_STEP)));
    }
  }
}

package io.flipstore.server.lookup.traffic;

import java.util.concurrent.atomic.LongAdder;

/**
 * The batch rate that keeps one quantile of the interactive latency near its value without batch
 * lookups. One thread at a time may call {@link #updateRate}, and any thread the other methods.
 *
 * <p>A lookup is late if it exceeds a threshold. Without batch lookups, the threshold moves until
 * half of {@code maxLateFraction} are late, so it follows the hardware and the load. With them, the
 * rate moves until {@code maxLateFraction} are. If the minimum rate is still too much, the cause is
 * another, such as a swap, and the threshold rises.
 */
final class QuantileLimit {
  static final double MIN_KEYS_PER_SECOND = 2_000;
  private static final double INITIAL_KEYS_PER_SECOND = 10_000;

  /** A shorter wait is lost in the rest of a round trip. */
  private static final long MIN_THRESHOLD_NANOS = 250_000;

  /**
   * One stall makes all lookups of an update late, whatever the rate. It counts as this at most.
   */
  private static final double MAX_EXCESS_RATIO = 15;

  // The relative change per second while no lookup is late, and the largest in one update.
  private static final double RATE_GAIN = 1.5;
  private static final double MAX_RATE_STEP = 0.7;
  private static final double THRESHOLD_GAIN = 0.2;
  private static final double MAX_THRESHOLD_STEP = 0.2;
  private static final double MAX_STEP_SECONDS = 0.2;

  private final double maxLateFraction;
  private final LongAdder lateSamples = new LongAdder();
  private volatile long thresholdNanos = MIN_THRESHOLD_NANOS;
  private volatile double keysPerSecond = INITIAL_KEYS_PER_SECOND;

  QuantileLimit(double maxLateFraction) {
    this.maxLateFraction = maxLateFraction;
  }

  void recordLatency(long latencyNanos) {
    if (latencyNanos > thresholdNanos) {
      lateSamples.increment();
    }
  }

  double getKeysPerSecond() {
    return keysPerSecond;
  }

  /**
   * Ends an interval that had {@code sampleCount} latencies and {@code batchKeyCount} batch
   * lookups.
   */
  void updateRate(
      long sampleCount, long batchKeyCount, boolean isBatchIdle, double elapsedSeconds) {
    double lateFraction = (double) lateSamples.sumThenReset() / (double) Math.max(1, sampleCount);
    double excessRatio = Math.min(MAX_EXCESS_RATIO, lateFraction / maxLateFraction);
    double stepSeconds = Math.min(elapsedSeconds, MAX_STEP_SECONDS);
    double rate = keysPerSecond;
    if (isBatchIdle || (excessRatio > 1 && rate <= MIN_KEYS_PER_SECOND)) {
      double step =
          Math.min(MAX_THRESHOLD_STEP, THRESHOLD_GAIN * stepSeconds * (2 * excessRatio - 1));
      thresholdNanos =
          Math.max(MIN_THRESHOLD_NANOS, (long) ((double) thresholdNanos * Math.exp(step)));
      keysPerSecond = isBatchIdle ? INITIAL_KEYS_PER_SECOND : rate;
    } else if (excessRatio > 1 || (double) batchKeyCount / elapsedSeconds >= rate / 2) {
      // A rate that is not used says nothing about the latency at that rate, and does not rise.
      double step = Math.max(-MAX_RATE_STEP, RATE_GAIN * stepSeconds * (1 - excessRatio));
      keysPerSecond = Math.max(MIN_KEYS_PER_SECOND, rate * Math.exp(step));
    }
  }
}

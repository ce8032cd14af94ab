package io.flipstore.server.pacing;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.LatencyHistogram;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest transfer rate at which a disk's reads stay near their baseline, which is their
 * latency while no transfer runs. So slowness with another cause does not lower the rate. It reads
 * no clock. Not thread-safe. The alternatives and their numbers are in journal/transfer-pacing.md.
 *
 * <p>Each read above the latency limit lowers the logarithm of the rate by nine steps, and each
 * other read raises it by one. The rate therefore settles where the p90 equals the limit.
 */
final class RateController {
  static final long MIN_BYTES_PER_SECOND = 40_000_000;

  /** Clients see about 1.5 times this much, and their p90 is to stay under 2 ms. */
  static final long MAX_ADDED_NANOS = 700_000;

  /** A high baseline comes from stalls, and its p90 is only known to within a factor of two. */
  private static final double MAX_ADDED_FRACTION = 1;

  private static final double SLOW_FRACTION = 0.1;

  /** With no slow read the rate doubles in 140 ms. With only slow reads it halves in 15 ms. */
  private static final double GROWTH_PER_SECOND = 5;

  /** A percentile of fewer reads is decided by one or two outliers. */
  private static final double MIN_READS_PER_SECOND = 60;

  /** Bounds the effect of one read where there are few. */
  private static final double MAX_STEP = 0.1;

  /** Bounds the effect of one stall of the machine, whose reads all end in one interval. */
  private static final double MAX_DECREASE = 0.1;

  /** A rate far above what the source delivers would take long to come down. */
  private static final double MAX_RATE_OVER_THROUGHPUT = 2;

  private static final double AVERAGING_SECONDS = 0.1;
  private static final double BASELINE_SECONDS = 4;
  private static final double MIN_BASELINE_READS = 200;

  private final double[] baselineCounts = new double[LatencyHistogram.BUCKET_COUNT];
  private final @Nullable Duration configuredLimit;
  private double baselineAgeSeconds;
  private long limitNanos;
  private double readsPerSecond;
  private double throughput;
  private double bytesPerSecond = ServerSettings.ASSUMED_BYTES_PER_SECOND;

  /** A {@code configuredLimit} replaces the latency limit that follows from the baseline. */
  RateController(@Nullable Duration configuredLimit) {
    this.configuredLimit = configuredLimit;
    limitNanos = configuredLimit == null ? MAX_ADDED_NANOS : configuredLimit.toNanos();
  }

  long getBytesPerSecond() {
    return (long) bytesPerSecond;
  }

  /** Takes the {@link LatencyHistogram} counts of an interval in which no transfer ran. */
  void addIdleInterval(long[] readCounts, long durationNanos) {
    baselineAgeSeconds += durationNanos / 1e9;
    double oldCount = Arrays.stream(baselineCounts).sum();
    double weight =
        Math.clamp(
            MIN_BASELINE_READS / oldCount, Math.exp(-baselineAgeSeconds / BASELINE_SECONDS), 1);
    baselineAgeSeconds = 0;
    Arrays.setAll(baselineCounts, bucket -> baselineCounts[bucket] * weight + readCounts[bucket]);
    if (configuredLimit == null) {
      long baselineNanos = computeBaselineNanos();
      limitNanos =
          baselineNanos + Math.max(MAX_ADDED_NANOS, (long) (baselineNanos * MAX_ADDED_FRACTION));
    }
  }

  /** Takes the counts of an interval in which {@code byteCount} bytes were transferred. */
  void addTransferInterval(long[] readCounts, long byteCount, long durationNanos) {
    double seconds = durationNanos / 1e9;
    baselineAgeSeconds += seconds;
    long readCount = 0;
    long slowCount = 0;
    for (int bucket = 0; bucket < readCounts.length; bucket++) {
      readCount += readCounts[bucket];
      slowCount +=
          LatencyHistogram.getUpperBoundNanos(bucket) > limitNanos ? readCounts[bucket] : 0;
    }
    double weight = Math.min(1, seconds / AVERAGING_SECONDS);
    readsPerSecond += weight * (readCount / seconds - readsPerSecond);
    throughput += weight * (byteCount / seconds - throughput);

    double step = Math.min(MAX_STEP, GROWTH_PER_SECOND / (SLOW_FRACTION * readsPerSecond));
    double change =
        readsPerSecond < MIN_READS_PER_SECOND
            ? GROWTH_PER_SECOND * seconds
            : step * (SLOW_FRACTION * readCount - slowCount);
    bytesPerSecond =
        Math.clamp(
            bytesPerSecond * Math.exp(Math.max(change, -MAX_DECREASE)),
            (double) MIN_BYTES_PER_SECOND,
            Math.max(bytesPerSecond, MAX_RATE_OVER_THROUGHPUT * throughput));
  }

  private long computeBaselineNanos() {
    double remainingCount = Arrays.stream(baselineCounts).sum() * (1 - SLOW_FRACTION);
    int bucket = 0;
    for (; remainingCount > baselineCounts[bucket]; bucket++) {
      remainingCount -= baselineCounts[bucket];
    }
    return LatencyHistogram.getUpperBoundNanos(bucket);
  }
}

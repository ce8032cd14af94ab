package io.flipstore.server.pacing;

import io.flipstore.server.lookup.disk.LatencyHistogram;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The fraction of the base rates that one disk's lookups tolerate. It falls while their p90 is well
 * above the baseline, which is their p90 before the transfer. It reads no clock. Not thread-safe.
 */
final class LatencyBackoff {
  static final double MIN_FRACTION = 0.25;

  private static final double PERCENTILE = 0.9;
  private static final long MAX_ADDED_NANOS = 500_000;

  /** A percentile of fewer reads is decided by one or two outliers. */
  private static final double MIN_READ_COUNT = 50;

  /** The fraction halves or doubles in this time, so one stall of the machine costs little. */
  private static final double HALVING_SECONDS = 1;

  private static final double BASELINE_SECONDS = 10;

  private final double[] baselineCounts = new double[LatencyHistogram.BUCKET_COUNT];
  private final long[] sampledCounts = new long[LatencyHistogram.BUCKET_COUNT];
  private final LatencyHistogram readLatencies;
  private final @Nullable Duration configuredLimit;
  private double fraction = 1;
  private double sampleSeconds;
  private boolean sampleHasTransfer;

  /** A {@code configuredLimit} replaces the latency limit that follows from the baseline. */
  LatencyBackoff(LatencyHistogram readLatencies, @Nullable Duration configuredLimit) {
    this.readLatencies = readLatencies;
    this.configuredLimit = configuredLimit;
  }

  /** Evaluates the reads of the {@code seconds} since the last call, and returns the fraction. */
  double updateFraction(boolean hasTransferred, double seconds) {
    sampleSeconds += seconds;
    sampleHasTransfer |= hasTransferred;
    double[] counts = new double[sampledCounts.length];
    Arrays.setAll(counts, bucket -> readLatencies.getCount(bucket) - sampledCounts[bucket]);
    if (Arrays.stream(counts).sum() >= MIN_READ_COUNT) {
      addSample(counts);
      Arrays.setAll(sampledCounts, bucket -> sampledCounts[bucket] + (long) counts[bucket]);
      sampleSeconds = 0;
      sampleHasTransfer = false;
    } else if (sampleSeconds > BASELINE_SECONDS) {
      fraction = 1;
    }
    return fraction;
  }

  private void addSample(double[] counts) {
    if (!sampleHasTransfer) {
      double weight = Math.exp(-sampleSeconds / BASELINE_SECONDS);
      Arrays.setAll(baselineCounts, bucket -> baselineCounts[bucket] * weight + counts[bucket]);
    }
    boolean isSlow = sampleHasTransfer && computePercentileNanos(counts) > computeLimitNanos();
    double step = Math.pow(2, sampleSeconds / HALVING_SECONDS);
    fraction = Math.clamp(isSlow ? fraction / step : fraction * step, MIN_FRACTION, 1);
  }

  /** A high baseline comes from stalls, and is only known to within a factor of two. */
  private long computeLimitNanos() {
    long baselineNanos = computePercentileNanos(baselineCounts);
    return configuredLimit != null
        ? configuredLimit.toNanos()
        : baselineNanos + Math.max(MAX_ADDED_NANOS, baselineNanos);
  }

  private static long computePercentileNanos(double[] counts) {
    double remainingCount = Arrays.stream(counts).sum() * PERCENTILE;
    int bucket = 0;
    for (; remainingCount > counts[bucket]; bucket++) {
      remainingCount -= counts[bucket];
    }
    return LatencyHistogram.getUpperBoundNanos(bucket);
  }
}

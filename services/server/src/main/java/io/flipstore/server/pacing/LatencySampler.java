package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.lookup.disk.LatencyHistogram;

/** Gives the p90 of the recent part of a cumulative histogram. Not thread-safe. */
final class LatencySampler {
  private static final double PERCENTILE = 0.9;

  /** A percentile of fewer latencies is decided by one outlier. */
  private static final long MIN_COUNT = 20;

  private static final long MAX_SAMPLE_NANOS = SECONDS.toNanos(10);

  private final LatencyHistogram histogram;
  private long[] startCounts = new long[LatencyHistogram.BUCKET_COUNT];
  private long startNanos = System.nanoTime();
  private long percentileNanos;

  LatencySampler(LatencyHistogram histogram) {
    this.histogram = histogram;
  }

  /**
   * Returns the p90 of the last complete sample, or 0 if latencies are too rare to complete one.
   */
  long samplePercentileNanos(long nowNanos) {
    long[] counts = new long[startCounts.length];
    long totalCount = 0;
    for (int bucket = 0; bucket < counts.length; bucket++) {
      counts[bucket] = histogram.getCount(bucket);
      totalCount += counts[bucket] - startCounts[bucket];
    }
    if (totalCount >= MIN_COUNT || nowNanos - startNanos > MAX_SAMPLE_NANOS) {
      percentileNanos = totalCount >= MIN_COUNT ? findPercentileNanos(counts, totalCount) : 0;
      startCounts = counts;
      startNanos = nowNanos;
    }
    return percentileNanos;
  }

  private long findPercentileNanos(long[] counts, long totalCount) {
    int bucket = -1;
    for (long count = 0; count < totalCount * PERCENTILE; ) {
      bucket++;
      count += counts[bucket] - startCounts[bucket];
    }
    return LatencyHistogram.getUpperBoundNanos(bucket);
  }
}

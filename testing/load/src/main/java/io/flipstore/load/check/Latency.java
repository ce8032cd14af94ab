package io.flipstore.load.check;

/**
 * Latency percentiles in milliseconds. A failed request counts as over every limit, so a percentile
 * that falls among the failures is {@link Double#POSITIVE_INFINITY}.
 */
public record Latency(double p50, double p90, double p99, double p999, double max) {
  /** Returns the higher value of each percentile. */
  public Latency combineWorst(Latency other) {
    return new Latency(
        Math.max(p50, other.p50),
        Math.max(p90, other.p90),
        Math.max(p99, other.p99),
        Math.max(p999, other.p999),
        Math.max(max, other.max));
  }
}

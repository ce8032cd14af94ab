package io.flipstore.load.check;

import io.flipstore.load.history.Counts;
import io.flipstore.load.history.Histograms;
import io.flipstore.load.history.HistoryEvent.Interval;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The sum of a set of intervals. {@code requestCount} includes the failed requests. */
public record RequestTotals(
    long requestCount,
    long errorCount,
    Map<String, Long> errorCountsByType,
    Counts counts,
    Latency latencyMillis,
    double maxSendDelayMillis) {

  public static RequestTotals sumIntervals(List<Interval> intervals) {
    Histogram histogram = new Histogram(Histograms.SIGNIFICANT_DIGITS);
    Map<String, Long> errors = new TreeMap<>();
    Counts counts = Counts.ZERO;
    long maxSendDelayMicros = 0;
    for (Interval interval : intervals) {
      histogram.add(Histograms.decodeHistogram(interval.latencyMicros()));
      interval.errorCounts().forEach((type, count) -> errors.merge(type, count, Long::sum));
      counts = counts.plus(interval.counts());
      maxSendDelayMicros = Math.max(maxSendDelayMicros, interval.maxSendDelayMicros());
    }
    long errorCount = errors.values().stream().mapToLong(Long::longValue).sum();
    Latency latency =
        new Latency(
            getPercentileMillis(histogram, errorCount, 50),
            getPercentileMillis(histogram, errorCount, 90),
            getPercentileMillis(histogram, errorCount, 99),
            getPercentileMillis(histogram, errorCount, 99.9),
            getPercentileMillis(histogram, errorCount, 100));
    return new RequestTotals(
        histogram.getTotalCount() + errorCount,
        errorCount,
        errors,
        counts,
        latency,
        maxSendDelayMicros / 1000.0);
  }

  private static double getPercentileMillis(
      Histogram answered, long errorCount, double percentile) {
    double percentileOfAnswered =
        errorCount == 0
            ? percentile
            : percentile * (answered.getTotalCount() + errorCount) / answered.getTotalCount();
    return percentileOfAnswered > 100
        ? Double.POSITIVE_INFINITY
        : answered.getValueAtPercentile(percentileOfAnswered) / 1000.0;
  }
}

package io.flipstore.runtime;

import io.flipstore.protocol.wire.LookupHistogram;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Exports {@code histograms} as PREFIX{@code lookup_seconds} and PREFIX{@code keys_total}. */
public record LookupMetrics(String prefix, Supplier<Map<Labels, LookupHistogram>> histograms)
    implements MultiCollector {
  private static final double[] UPPER_BOUNDS_SECONDS =
      IntStream.range(0, LookupHistogram.BUCKET_COUNT)
          .mapToDouble(LookupHistogram::getUpperBoundSeconds)
          .toArray();

  @Override
  public MetricSnapshots collect() {
    HistogramSnapshot.Builder latency =
        HistogramSnapshot.builder()
            .name(prefix + "lookup_seconds")
            .help(
                "Latency of lookups as the client measured it, failed ones included; a batch counts once");
    CounterSnapshot.Builder keys =
        CounterSnapshot.builder().name(prefix + "keys").help("Keys looked up, by result");
    histograms
        .get()
        .forEach((labels, histogram) -> {
          latency.dataPoint(
              HistogramSnapshot.HistogramDataPointSnapshot.builder()
                  .labels(labels)
                  .classicHistogramBuckets(
                      ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, histogram.getCallCounts()))
                  .sum(histogram.getTotalMicros() / 1e6)
                  .build());
          Map.of(
                  "hit",
                  histogram.getHitCount(),
                  "absent",
                  histogram.getAbsentCount(),
                  "error",
                  histogram.getErrorCount())
              .forEach((result, count) ->
                  keys.dataPoint(
                      CounterSnapshot.CounterDataPointSnapshot.builder()
                          .labels(labels.add("result", result))
                          .value(count.doubleValue())
                          .build()));
        });
    return MetricSnapshots.of(latency.build(), keys.build());
  }
}

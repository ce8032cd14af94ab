package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostSampler.Sample;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.util.List;

/**
 * What one host recorded during a measurement. Only the publisher has swaps.
 *
 * @param notes lines for the summary
 */
record HostRecord(
    String host,
    Settings settings,
    List<TimeRange> ranges,
    List<Swap> swaps,
    List<HistoryEvent> events,
    List<Sample> samples,
    List<String> notes) {
  double getMeanStealPercent() {
    return samples.stream()
        .mapToDouble(sample -> sample.values().getOrDefault(HostSampler.Gauge.STEAL_PERCENT, 0.0))
        .average()
        .orElse(0);
  }

  /** The time of one step, from {@code startSecond} up to {@code endSecond}. */
  record TimeRange(TargetKind kind, String label, long startSecond, long endSecond) {
    boolean containsSecond(long epochSecond) {
      return epochSecond >= startSecond && epochSecond < endSecond;
    }

    boolean overlapsMillis(long startMillis, long endMillis) {
      return startMillis < endSecond * 1000 && endMillis > startSecond * 1000;
    }
  }
}

package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostSampler.Sample;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one host recorded during a measurement. Only the publisher has swaps.
 *
 * @param singleClientEvents the events of the load processes with one client, which {@code events}
 *     omits
 * @param notes lines for the summary
 * @param errors lines for the summary that say what the result lacks
 */
record HostRecord(
    String host,
    Settings settings,
    List<TimeRange> ranges,
    List<Swap> swaps,
    List<HistoryEvent> events,
    List<HistoryEvent> singleClientEvents,
    List<Sample> samples,
    List<String> notes,
    List<String> errors) {
  HostRecord withSwaps(List<Swap> newSwaps) {
    return new HostRecord(
        host, settings, ranges, newSwaps, events, singleClientEvents, samples, notes, errors);
  }

  Stream<HistoryEvent> streamAllEvents() {
    return Stream.concat(events.stream(), singleClientEvents.stream());
  }

  double getMeanStealPercent() {
    return samples.stream()
        .mapToDouble(sample -> sample.values().getOrDefault(HostSampler.Gauge.STEAL_PERCENT, 0.0))
        .average()
        .orElse(0);
  }

  /** The time of one step, from {@code startSecond} up to {@code endSecond}. */
  record TimeRange(TargetKind kind, String label, long startSecond, long endSecond) {
    /** Returns the label, after "echo" for the echo. */
    String getPeriodName() {
      return kind == TargetKind.LOOKUP ? label : label.equals("steady") ? "echo" : "echo-" + label;
    }

    boolean containsSecond(long epochSecond) {
      return epochSecond >= startSecond && epochSecond < endSecond;
    }

    boolean overlapsMillis(long startMillis, long endMillis) {
      return startMillis < endSecond * 1000 && endMillis > startSecond * 1000;
    }
  }
}

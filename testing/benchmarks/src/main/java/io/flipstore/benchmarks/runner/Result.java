package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.benchmarks.runner.HostSampler.Gauge;
import io.flipstore.load.check.CheckReport;
import io.flipstore.load.check.Latency;
import io.flipstore.load.check.RequestTotals;
import io.flipstore.load.history.Histograms;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.FailureLatency;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.Traffic;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The result of a measurement, as it is written to JSON.
 *
 * @param failedCount failed lookups, those of the warm-up included
 * @param unverifiedVersionCount versions whose generation is unknown; only the publisher knows any
 * @param violations wrong answers and version regressions, or examples of them
 * @param errors what the result lacks because a host or a process failed
 * @param bottlenecks for each limit of the harness that was reached, the periods that it distorts
 */
record Result(
    String name,
    Map<String, String> settings,
    Map<String, Double> stealPercentByHost,
    long answerCount,
    long failedCount,
    long warmUpFailedCount,
    int unverifiedVersionCount,
    List<String> violations,
    Map<String, Set<String>> bottlenecks,
    List<String> notes,
    List<String> errors,
    List<Period> periods,
    List<Swap> swaps,
    List<Window> windows) {
  /**
   * One window in one zone.
   *
   * @param period the label of its range, after "echo" for the echo
   * @param gauges the mean over the window, on the host where it is highest
   */
  record Window(
      String period,
      TimeRange range,
      String zone,
      RequestTotals totals,
      long lookupCount,
      long requestCount,
      double sendDelayP99Millis,
      double maxFailureMillis,
      Map<Gauge, Double> gauges) {
    /** A window in which no request completed is over every limit. */
    Latency getLatencyMillis() {
      double infinity = Double.POSITIVE_INFINITY;
      return totals.requestCount() > 0
          ? totals.latencyMillis()
          : new Latency(infinity, infinity, infinity, infinity, infinity);
    }
  }

  /**
   * The windows with one label.
   *
   * @param worstMillis for each percentile, the highest value of any window and zone
   * @param gauges the highest value of any window
   */
  record Period(
      String name,
      long seconds,
      Latency worstMillis,
      long failedCount,
      double maxFailureMillis,
      double answersPerSecond,
      double requestsPerLookup,
      double crossZonePercent,
      Map<Gauge, Double> gauges) {}

  /** The first of {@code records} is the publisher's. */
  static Result mergeRecords(
      String name, Settings settings, List<HostRecord> records, List<String> errors) {
    History history = new History(records.stream().flatMap(HostRecord::streamAllEvents).toList());
    HostRecord publisher = records.getFirst();
    List<Window> windows = new ArrayList<>();
    for (TimeRange range : Windows.createWindows(publisher.ranges(), publisher.swaps(), settings)) {
      Map<Gauge, Double> gauges = averageGauges(records, range);
      history.getEvents(Interval.class).stream()
          .filter(interval ->
              interval.kind() == range.kind() && range.containsSecond(interval.epochSecond()))
          .collect(Collectors.groupingBy(Interval::zone, TreeMap::new, Collectors.toList()))
          .forEach((zone, intervals) ->
              windows.add(summarizeWindow(history, range, zone, intervals, gauges)));
    }
    List<Period> periods =
        windows.stream()
            .collect(Collectors.groupingBy(Window::period, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(Result::summarizePeriod)
            .toList();
    CheckReport check = CheckReport.checkHistory(history, settings.getInt("window"));
    List<String> violations = new ArrayList<>(check.violations());
    if (!check.isCorrect()) {
      violations.addFirst(
          check.wrongAnswerCount() + " wrong answers, " + check.regressionCount() + " regressions");
    }
    return new Result(
        name,
        settings.values(),
        records.stream()
            .collect(Collectors.toMap(HostRecord::host, HostRecord::getMeanStealPercent)),
        check.answerCount(),
        check.errorCount(),
        check.lookups().warmUp().errorCount(),
        check.unverifiedVersionCount(),
        violations,
        Bottlenecks.findBottlenecks(windows),
        records.stream().flatMap(host -> host.notes().stream()).distinct().toList(),
        Stream.concat(errors.stream(), records.stream().flatMap(host -> host.errors().stream()))
            .toList(),
        periods,
        publisher.swaps(),
        windows);
  }

  Optional<Period> findPeriod(String periodName) {
    return periods.stream().filter(period -> period.name().equals(periodName)).findAny();
  }

  private static Map<Gauge, Double> averageGauges(List<HostRecord> records, TimeRange range) {
    Map<Gauge, Double> gauges = new EnumMap<>(Gauge.class);
    for (HostRecord host : records) {
      host.samples().stream()
          .filter(sample -> range.containsSecond(sample.epochSecond()))
          .flatMap(sample -> sample.values().entrySet().stream())
          .collect(
              Collectors.groupingBy(
                  Map.Entry::getKey, Collectors.averagingDouble(Map.Entry::getValue)))
          .forEach((gauge, mean) -> gauges.merge(gauge, mean, Math::max));
    }
    return gauges;
  }

  private static Window summarizeWindow(
      History history,
      TimeRange range,
      String zone,
      List<Interval> intervals,
      Map<Gauge, Double> gauges) {
    List<Traffic> traffic =
        history.getEvents(Traffic.class).stream()
            .filter(event -> event.zone().equals(zone) && range.containsSecond(event.epochSecond()))
            .toList();
    Histogram sendDelays = new Histogram(Histograms.SIGNIFICANT_DIGITS);
    traffic.forEach(event -> sendDelays.add(Histograms.decodeHistogram(event.sendDelayMicros())));
    long maxFailureMicros =
        history.getEvents(FailureLatency.class).stream()
            .filter(event -> event.zone().equals(zone) && range.containsSecond(event.epochSecond()))
            .mapToLong(FailureLatency::maxMicros)
            .max()
            .orElse(0);
    return new Window(
        range.getPeriodName(),
        range,
        zone,
        RequestTotals.sumIntervals(intervals),
        traffic.stream().mapToLong(Traffic::lookupCount).sum(),
        traffic.stream().mapToLong(Traffic::requestCount).sum(),
        sendDelays.getValueAtPercentile(99) / 1000.0,
        maxFailureMicros / 1000.0,
        gauges);
  }

  private static Period summarizePeriod(List<Window> windows) {
    long seconds =
        windows.stream()
            .map(Window::range)
            .distinct()
            .mapToLong(range -> range.endSecond() - range.startSecond())
            .sum();
    double lookupCount = Math.max(1, sumWindows(windows, Window::lookupCount));
    double answerCount = sumWindows(windows, window -> window.totals().counts().answers());
    Map<Gauge, Double> gauges = new EnumMap<>(Gauge.class);
    windows.forEach(
        window -> window.gauges().forEach((gauge, value) -> gauges.merge(gauge, value, Math::max)));
    return new Period(
        windows.getFirst().period(),
        seconds,
        windows.stream().map(Window::getLatencyMillis).reduce(Latency::combineWorst).orElseThrow(),
        windows.stream().mapToLong(window -> window.totals().errorCount()).sum(),
        windows.stream().mapToDouble(Window::maxFailureMillis).max().orElseThrow(),
        answerCount / (double) seconds,
        sumWindows(windows, Window::requestCount) / lookupCount,
        100 * sumWindows(windows, window -> window.totals().counts().crossZone()) / lookupCount,
        gauges);
  }

  private static double sumWindows(List<Window> windows, ToLongFunction<Window> counter) {
    return (double) windows.stream().mapToLong(counter).sum();
  }
}

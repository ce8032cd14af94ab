package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.benchmarks.runner.HostUsage.Counter;
import io.flipstore.benchmarks.runner.Result.Period;
import io.flipstore.benchmarks.runner.Result.Window;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.check.Latency;
import io.flipstore.load.check.RequestTotals;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a result as the Markdown tables that say where the time goes. */
final class FullSummary {
  private final Result result;
  private final Breakdown breakdown;
  private final Settings settings;

  FullSummary(Result result, Breakdown breakdown) {
    this.result = result;
    this.breakdown = breakdown;
    settings = new Settings(result.settings());
  }

  String formatResult() {
    List<String> sections = new ArrayList<>();
    sections.add(String.join("\n", Summary.formatHeadline(result)));
    sections.add(formatSetUp());
    sections.add(formatLookups());
    sections.add("Worst zone's p99 of each window: " + Summary.formatWindows(result));
    sections.add(formatFailures());
    sections.add(formatClientStarts());
    Map<String, List<TimeRange>> rangesByPeriod = new LinkedHashMap<>();
    Summary.streamPeriods(result)
        .forEach(period -> rangesByPeriod.put(period.name(), getRanges(period)));
    for (Swap swap : result.swaps()) {
      SwapTables tables = new SwapTables(swap, breakdown);
      sections.add(tables.formatSwap());
      tables
          .findBulkRange()
          .ifPresent(range ->
              rangesByPeriod.merge(
                  range.label(),
                  List.of(range),
                  (first, second) -> Stream.concat(first.stream(), second.stream()).toList()));
    }
    sections.add(new UsageTables(breakdown, rangesByPeriod).formatUsage());
    sections.removeIf(String::isEmpty);
    return String.join("\n\n", sections);
  }

  /** Returns the lowest value that at least {@code percent} of {@code values} do not exceed. */
  static <T extends Comparable<T>> T getPercentile(Collection<T> values, int percent) {
    return values.stream().sorted().toList().get(Math.ceilDiv(values.size() * percent, 100) - 1);
  }

  private String formatSetUp() {
    Topology topology = breakdown.topology();
    return "%d servers on %d hosts, %s clients on %d hosts, %s lookups/s; "
            .formatted(
                topology.getNodes(Role.SERVER).size(),
                topology.getHosts(Role.SERVER).size(),
                settings.getText("clients"),
                topology.getHosts(Role.LOAD).size(),
                settings.getText("rate"))
        + Stream.of(
                "keys", "tables", "tls", "echo_transport", "servers", "client", "client_settings")
            .filter(settings::hasValue)
            .map(name -> name + "=" + settings.getText(name))
            .collect(Collectors.joining(", "));
  }

  private String formatLookups() {
    MarkdownTable table =
        new MarkdownTable(
            "Period",
            "Typical p50 / p90 / p99",
            "Worst host's p99",
            "Worst zone and window, p99",
            "One-client JVMs, typical",
            "Failed",
            "Wrong",
            "Cross-zone",
            "Requests per lookup",
            "Packets per lookup",
            "Connections per client");
    for (Period period : Summary.streamPeriods(result).toList()) {
      List<TimeRange> ranges = getRanges(period);
      Map<String, RequestTotals> totalsByHost =
          breakdown.sumRequestsByHost(HostRecord::events, ranges);
      long requestCount =
          streamWindows(period).mapToLong(window -> window.totals().requestCount()).sum();
      long packetCount =
          breakdown
              .sumUsage(
                  breakdown.topology().getHosts(Role.LOAD),
                  second -> Breakdown.containsSecond(ranges, second))
              .getCount(Counter.PACKETS);
      boolean isEcho = ranges.getFirst().kind() == TargetKind.ECHO;
      table.addRow(
          period.name() + ", " + period.seconds() + " s",
          formatTypicalLatency(totalsByHost.values()),
          formatWorstHost(totalsByHost),
          Summary.formatNumber(period.worstMillis().p99()),
          formatTypicalLatency(
              breakdown.sumRequestsByHost(HostRecord::singleClientEvents, ranges).values()),
          period.failedCount() == 0
              ? "0"
              : "%d (%.4f%%)"
                  .formatted(period.failedCount(), 100.0 * period.failedCount() / requestCount),
          streamWindows(period)
              .map(window -> window.totals().counts())
              .mapToLong(counts -> counts.wrong() + counts.regressions())
              .sum(),
          isEcho ? "" : "%.1f%%".formatted(period.crossZonePercent()),
          isEcho ? "" : "%.3f".formatted(period.requestsPerLookup()),
          "%.2f".formatted((double) packetCount / Math.max(1, requestCount)),
          isEcho ? "" : "%.1f".formatted(breakdown.getMeanConnectionsPerClient(ranges)));
    }
    return "Latencies are in ms. Typical is the median load host over the period.\n\n" + table;
  }

  private static String formatTypicalLatency(Collection<RequestTotals> totals) {
    return totals.isEmpty()
        ? ""
        : Stream.<ToDoubleFunction<Latency>>of(Latency::p50, Latency::p90, Latency::p99)
            .map(percentile ->
                totals.stream().map(sum -> percentile.applyAsDouble(sum.latencyMillis())).toList())
            .map(values -> Summary.formatNumber(getPercentile(values, 50)))
            .collect(Collectors.joining(" / "));
  }

  private static String formatWorstHost(Map<String, RequestTotals> totalsByHost) {
    if (totalsByHost.isEmpty()) {
      return "";
    }
    Map.Entry<String, RequestTotals> worst =
        Collections.max(
            totalsByHost.entrySet(),
            Comparator.comparingDouble(host -> host.getValue().latencyMillis().p99()));
    return Summary.formatNumber(worst.getValue().latencyMillis().p99())
        + " ("
        + worst.getKey()
        + ")";
  }

  private String formatFailures() {
    List<Period> periods =
        result.periods().stream().filter(period -> period.failedCount() > 0).toList();
    MarkdownTable table =
        new MarkdownTable("Period", "Clients' zone", "Failed", "By error type", "Slowest failure");
    for (Period period : periods) {
      streamWindows(period)
          .filter(window -> window.totals().errorCount() > 0)
          .collect(Collectors.groupingBy(Window::zone, TreeMap::new, Collectors.toList()))
          .forEach((zone, windows) -> {
            Map<String, Long> countsByType = new TreeMap<>();
            windows.forEach(window ->
                window
                    .totals()
                    .errorCountsByType()
                    .forEach((type, count) -> countsByType.merge(type, count, Long::sum)));
            table.addRow(
                period.name(),
                zone,
                countsByType.values().stream().mapToLong(Long::longValue).sum(),
                countsByType.entrySet().stream()
                    .map(type -> type.getKey() + " " + type.getValue())
                    .collect(Collectors.joining(", ")),
                Summary.formatNumber(
                        windows.stream().mapToDouble(Window::maxFailureMillis).max().orElseThrow())
                    + " ms");
          });
    }
    return periods.isEmpty()
        ? ""
        : table
            + "\n\nFailed in each window: "
            + Summary.formatWindows(result, window -> window.totals().errorCount(), Double::sum);
  }

  private String formatClientStarts() {
    return (formatStarts("a shared JVM", breakdown.getClientStartSeconds(HostRecord::events))
            + formatStarts(
                "its own JVM", breakdown.getClientStartSeconds(HostRecord::singleClientEvents)))
        .strip();
  }

  private static String formatStarts(String process, List<Double> seconds) {
    return seconds.isEmpty()
        ? ""
        : "A client in %s started in %.2f s at the median, and %.2f s at most. "
            .formatted(process, getPercentile(seconds, 50), Collections.max(seconds));
  }

  private List<TimeRange> getRanges(Period period) {
    return streamWindows(period).map(Window::range).distinct().toList();
  }

  private Stream<Window> streamWindows(Period period) {
    return result.windows().stream().filter(window -> window.period().equals(period.name()));
  }
}

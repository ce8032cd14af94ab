package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.benchmarks.runner.HostUsage.Counter;
import io.flipstore.benchmarks.runner.Swap.Download;
import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Formats the phases of one swap, and the servers that finished last. */
final class SwapTables {
  private static final int LISTED_SERVER_COUNT = 6;
  private static final int COUNTED_SERVER_COUNT = 20;

  private final Swap swap;
  private final Breakdown breakdown;
  private final Map<String, String> hostByServer;

  SwapTables(Swap swap, Breakdown breakdown) {
    this.swap = swap;
    this.breakdown = breakdown;
    hostByServer =
        breakdown.topology().getNodes(Role.SERVER).stream()
            .collect(Collectors.toMap(Node::id, Node::host));
  }

  /** Returns the time until 90% of the servers had their files, unless none downloaded any. */
  Optional<TimeRange> findBulkRange() {
    return swap.downloads().isEmpty()
        ? Optional.empty()
        : Optional.of(
            createRange(
                "swap, up to the 90%",
                FullSummary.getPercentile(
                    swap.downloads().stream().map(Download::finishedMillis).toList(), 90)));
  }

  String formatSwap() {
    double seconds = getElapsedSeconds(swap.finishedMillis());
    double gigabytes = swap.downloads().stream().mapToLong(Download::bytes).sum() / 1e9;
    return "The swap took %.0f s and downloaded %.2f GB, which is %.2f GB/s. Deletion took %.0f s more."
            .formatted(
                seconds,
                gigabytes,
                gigabytes / seconds,
                (swap.endMillis() - swap.finishedMillis()) / 1000.0)
        + "\n\n"
        + formatPhases()
        + (swap.downloads().isEmpty() ? "" : "\n\n" + formatLastServers());
  }

  private String formatPhases() {
    MarkdownTable table = new MarkdownTable("Seconds", "Half", "90%", "Last", "Long tail");
    addPercentiles(
        table,
        "From the publish until downloaded (%d servers)",
        swap.downloads().stream()
            .map(download -> getElapsedSeconds(download.finishedMillis()))
            .toList());
    addPercentiles(
        table,
        "From the publish until live (%d tables)",
        swap.publishes().stream()
            .filter(publish -> publish.outcome().equals("live"))
            .map(publish -> getElapsedSeconds(publish.finishedMillis()))
            .toList());
    swap.phaseSecondsByTable().values().stream()
        .flatMap(phases -> phases.keySet().stream())
        .distinct()
        .forEach(phase ->
            addPercentiles(
                table,
                "In the phase " + phase + " (%d tables)",
                swap.phaseSecondsByTable().values().stream()
                    .map(phases -> phases.getOrDefault(phase, 0.0))
                    .toList()));
    return table.toString();
  }

  private static void addPercentiles(MarkdownTable table, String title, List<Double> seconds) {
    if (!seconds.isEmpty()) {
      double ninetieth = FullSummary.getPercentile(seconds, 90);
      double last = FullSummary.getPercentile(seconds, 100);
      table.addRow(
          title.formatted(seconds.size()),
          List.of(FullSummary.getPercentile(seconds, 50), ninetieth, last, last - ninetieth)
              .stream()
              .map("%.0f"::formatted)
              .toList());
    }
  }

  private String formatLastServers() {
    List<Download> lastFirst = swap.downloads().reversed();
    MarkdownTable table =
        new MarkdownTable(
            "Server", "Host", "Downloaded at second", "MB", "Host's idle", "iowait", "Steal");
    lastFirst.stream().limit(LISTED_SERVER_COUNT).forEach(last -> addServer(table, "", last));
    addServer(table, "Median: ", lastFirst.get(lastFirst.size() / 2));
    List<String> lastHosts =
        lastFirst.stream().limit(COUNTED_SERVER_COUNT).map(this::getHost).toList();
    return table
        + "\n\nThe last %d servers were on %d hosts."
            .formatted(lastHosts.size(), lastHosts.stream().distinct().count());
  }

  private void addServer(MarkdownTable table, String prefix, Download download) {
    HostUsage usage =
        breakdown.sumUsage(
            List.of(getHost(download)), createRange("", download.finishedMillis())::containsSecond);
    table.addRow(
        prefix + download.server(),
        getHost(download),
        "%.0f".formatted(getElapsedSeconds(download.finishedMillis())),
        "%.0f".formatted(download.bytes() / 1e6)
            + (download.pendingBytes() > 0
                ? ", and %.0f pending".formatted(download.pendingBytes() / 1e6)
                : ""),
        List.of(Counter.IDLE_TICKS, Counter.IOWAIT_TICKS, Counter.STEAL_TICKS).stream()
            .map(counter ->
                usage.counters().isEmpty() ? "" : "%.0f%%".formatted(usage.getPercent(counter)))
            .toList());
  }

  private String getHost(Download download) {
    return hostByServer.getOrDefault(download.server(), "");
  }

  private TimeRange createRange(String label, long endMillis) {
    return new TimeRange(
        TargetKind.LOOKUP, label, swap.startMillis() / 1000, Math.ceilDiv(endMillis, 1000));
  }

  private double getElapsedSeconds(long epochMillis) {
    return (epochMillis - swap.startMillis()) / 1000.0;
  }
}

package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.benchmarks.runner.HostUsage.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats the CPU time and network events of each kind of host, with one column per period. */
final class UsageTables {
  private static final double MIN_LISTED_PERCENT = 0.5;
  private static final int LISTED_THREAD_COUNT = 5;

  private final Breakdown breakdown;
  private final Map<String, List<TimeRange>> rangesByPeriod;

  UsageTables(Breakdown breakdown, Map<String, List<TimeRange>> rangesByPeriod) {
    this.breakdown = breakdown;
    this.rangesByPeriod = rangesByPeriod;
  }

  String formatUsage() {
    return breakdown.groupHostsByRoles().entrySet().stream()
        .map(group -> formatHosts(group.getKey(), group.getValue()))
        .collect(Collectors.joining("\n\n"));
  }

  private String formatHosts(String roles, List<String> hosts) {
    List<HostUsage> usages = new ArrayList<>();
    for (List<TimeRange> ranges : rangesByPeriod.values()) {
      usages.add(breakdown.sumUsage(hosts, second -> Breakdown.containsSecond(ranges, second)));
    }
    MarkdownTable table =
        new MarkdownTable(
            "%% of the cores of %d hosts: %s".formatted(hosts.size(), roles),
            rangesByPeriod.keySet());
    for (ThreadCategory category : ThreadCategory.values()) {
      addPercentRow(table, category.getTitle(), usages, usage -> sumTicks(usage, category));
    }
    addPercentRow(table, "Runner", usages, usage -> usage.getCount(Counter.RUNNER_TICKS));
    addPercentRow(table, "Outside the JVMs", usages, UsageTables::sumTicksOutsideJvms);
    addPercentRow(table, "Steal", usages, usage -> usage.getCount(Counter.STEAL_TICKS));
    addPercentRow(table, "iowait", usages, usage -> usage.getCount(Counter.IOWAIT_TICKS));
    addPercentRow(table, "Idle", usages, usage -> usage.getCount(Counter.IDLE_TICKS));
    addRateRow(table, "TCP connects/s", usages, Counter.TCP_CONNECTS);
    addRateRow(table, "TCP accepts/s", usages, Counter.TCP_ACCEPTS);
    addRateRow(table, "TCP retransmits/s", usages, Counter.TCP_RETRANSMITS);
    addRateRow(table, "UDP buffer drops/s", usages, Counter.UDP_DROPS);
    return table + formatOtherThreads(HostUsage.sumUsages(usages));
  }

  private static void addPercentRow(
      MarkdownTable table, String title, List<HostUsage> usages, ToLongFunction<HostUsage> ticks) {
    List<Double> percents =
        usages.stream().map(usage -> usage.toPercent(ticks.applyAsLong(usage))).toList();
    if (percents.stream().anyMatch(percent -> percent >= MIN_LISTED_PERCENT)) {
      table.addRow(title, percents.stream().map("%.1f"::formatted).toList());
    }
  }

  /** Adds the sum over the hosts, unless it is under 1 in every period. */
  private void addRateRow(
      MarkdownTable table, String title, List<HostUsage> usages, Counter counter) {
    List<List<TimeRange>> periods = List.copyOf(rangesByPeriod.values());
    List<Long> rates =
        IntStream.range(0, usages.size())
            .mapToObj(index -> usages.get(index).getCount(counter) / sumSeconds(periods.get(index)))
            .toList();
    if (rates.stream().anyMatch(rate -> rate > 0)) {
      table.addRow(title, rates);
    }
  }

  private static String formatOtherThreads(HostUsage usage) {
    String threads =
        usage.threadTicks().entrySet().stream()
            .filter(thread ->
                ThreadCategory.classifyThread(thread.getKey()) == ThreadCategory.OTHER
                    && usage.toPercent(thread.getValue()) >= MIN_LISTED_PERCENT / 5)
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .limit(LISTED_THREAD_COUNT)
            .map(thread -> "%s %.1f".formatted(thread.getKey(), usage.toPercent(thread.getValue())))
            .collect(Collectors.joining(", "));
    return threads.isEmpty() ? "" : "\n\nRest of JVM, over all periods: " + threads;
  }

  /** The rest includes the threads that started and ended between two samples. */
  private static long sumTicks(HostUsage usage, ThreadCategory category) {
    if (category == ThreadCategory.OTHER) {
      long categorizedTicks =
          Arrays.stream(ThreadCategory.values())
              .filter(other -> other != category)
              .mapToLong(other -> sumTicks(usage, other))
              .sum();
      return Math.max(0, usage.getCount(Counter.PROCESS_TICKS) - categorizedTicks);
    }
    return usage.threadTicks().entrySet().stream()
        .filter(thread -> ThreadCategory.classifyThread(thread.getKey()) == category)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static long sumTicksOutsideJvms(HostUsage usage) {
    long attributedTicks =
        List.of(
                Counter.IDLE_TICKS,
                Counter.IOWAIT_TICKS,
                Counter.STEAL_TICKS,
                Counter.PROCESS_TICKS,
                Counter.RUNNER_TICKS)
            .stream()
            .mapToLong(usage::getCount)
            .sum();
    return Math.max(0, usage.getCount(Counter.TOTAL_TICKS) - attributedTicks);
  }

  private static long sumSeconds(List<TimeRange> ranges) {
    return ranges.stream().mapToLong(range -> range.endSecond() - range.startSecond()).sum();
  }
}

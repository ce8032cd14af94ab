package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostSampler.Gauge;
import io.flipstore.load.check.Latency;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats results in under {@value #MAX_LENGTH} characters. */
final class Summary {
  static final int MAX_LENGTH = 1500;
  private static final int MAX_SWAP_COUNT = 2;
  private static final int MAX_NOTE_COUNT = 6;
  private static final int MAX_ERROR_LENGTH = 400;
  private static final String HEADER =
      "period seconds: worst p50 p90 p99 p99.9 ms, failed, requests/lookup, cross-zone";

  private Summary() {}

  /** Returns the totals, and everything that limits the validity of the result. */
  static List<String> formatHeadline(Result result) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "== %s: %d answers, %d failed (%d in warm-up), %s"
            .formatted(
                result.name(),
                result.answerCount(),
                result.failedCount(),
                result.warmUpFailedCount(),
                result.violations().isEmpty()
                    ? "none wrong"
                    : "WRONG " + result.violations().stream().limit(2).toList()));
    result.errors().stream()
        .limit(MAX_NOTE_COUNT)
        .map(error -> error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH)))
        .forEach(error -> lines.add("INCOMPLETE: " + error.replace('\n', ' ')));
    result.notes().stream().limit(MAX_NOTE_COUNT).forEach(lines::add);
    if (!result.swaps().stream().allMatch(Swap::isLive)) {
      lines.add("A SWAP DID NOT GO LIVE");
    }
    result
        .bottlenecks()
        .forEach((description, periods) ->
            lines.add(
                "BOTTLENECK "
                    + description
                    + ": "
                    + (periods.size() > 4
                        ? periods.size() + " periods"
                        : String.join(" ", periods))));
    return lines;
  }

  static String formatResult(Result result) {
    List<String> lines = formatHeadline(result);
    lines.add(HEADER);
    streamPeriods(result).forEach(period -> lines.add(formatPeriod(result, period)));
    result
        .findPeriod("steady")
        .ifPresent(steady ->
            result
                .findPeriod("swap")
                .ifPresent(swap ->
                    lines.add(
                        "swap p99 added %.3f ms, ratio %.2f"
                            .formatted(
                                swap.worstMillis().p99() - steady.worstMillis().p99(),
                                swap.worstMillis().p99() / steady.worstMillis().p99()))));
    for (int index = 0; index < Math.min(MAX_SWAP_COUNT, result.swaps().size()); index++) {
      lines.add(
          "swap %d/%d %s"
              .formatted(index + 1, result.swaps().size(), formatSwap(result.swaps().get(index))));
    }
    lines.add(
        "worst CPU%%: steal %.1f server %.0f coordinator %.0f generator %.0f"
            .formatted(
                findMaximum(result, Gauge.STEAL_PERCENT),
                findMaximum(result, Gauge.SERVER_PROCESS_PERCENT),
                findMaximum(result, Gauge.COORDINATOR_PROCESS_PERCENT),
                findMaximum(result, Gauge.LOAD_PROCESS_PERCENT)));
    if (result.stealPercentByHost().size() > 1) {
      lines.add(
          "highest mean steal: "
              + result.stealPercentByHost().entrySet().stream()
                  .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                  .limit(3)
                  .map(host -> "%s %.0f%%".formatted(host.getKey(), host.getValue()))
                  .collect(Collectors.joining(", ")));
    }
    lines.add("p99 of each window: " + formatWindows(result));
    return joinLines(lines);
  }

  /** Formats the lookups of several variants. */
  static String formatComparison(List<Result> results) {
    List<String> lines = new ArrayList<>(List.of(HEADER));
    for (Result result : results) {
      lines.add(
          "== "
              + result.name()
              + (result.violations().isEmpty() ? "" : " WRONG")
              + (result.bottlenecks().isEmpty() ? "" : " BOTTLENECK")
              + result
                  .findPeriod("echo")
                  .map(echo -> ", echo p99 " + formatNumber(echo.worstMillis().p99()))
                  .orElse(""));
      streamPeriods(result)
          .filter(period -> !period.name().startsWith("echo"))
          .forEach(period -> lines.add(formatPeriod(result, period)));
      result.swaps().stream().limit(1).forEach(swap -> lines.add(formatSwap(swap)));
      result.notes().stream().limit(1).forEach(lines::add);
    }
    return joinLines(lines);
  }

  static Stream<Result.Period> streamPeriods(Result result) {
    return result.periods().stream().filter(period -> !period.name().equals("skip"));
  }

  private static String formatPeriod(Result result, Result.Period period) {
    Latency latency = period.worstMillis();
    Settings settings = new Settings(result.settings());
    StringBuilder line =
        new StringBuilder(
            "%s %ds: %s, %d"
                .formatted(
                    period.name(),
                    period.seconds(),
                    Stream.of(latency.p50(), latency.p90(), latency.p99(), latency.p999())
                        .map(Summary::formatNumber)
                        .collect(Collectors.joining(" ")),
                    period.failedCount()));
    if (period.failedCount() > 0) {
      line.append(" within ").append(formatNumber(period.maxFailureMillis())).append(" ms");
    }
    if (period.requestsPerLookup() > 0) {
      line.append(
          ", %.3f, %.1f%%".formatted(period.requestsPerLookup(), period.crossZonePercent()));
    }
    if (settings.getInt("overload_percent") > 0 && period.name().equals("overload")) {
      int capacity = 2 * settings.getInt("rate");
      line.append(
          ", goodput %.0f%% of %d/s"
              .formatted(100 * period.answersPerSecond() / capacity, capacity));
    } else if (settings.getInt("concurrency") > 0 || settings.getInt("rate_increase") > 0) {
      line.append(", %.0f/s".formatted(period.answersPerSecond()));
    }
    return line.toString();
  }

  /** Returns the worst p99 of any zone for each window of lookups, in the order of time. */
  static String formatWindows(Result result) {
    return formatWindows(result, window -> window.getLatencyMillis().p99(), Math::max);
  }

  /** {@code zoneMerger} combines the values that the zones have in one window. */
  static String formatWindows(
      Result result, ToDoubleFunction<Result.Window> value, BinaryOperator<Double> zoneMerger) {
    Map<Long, Double> valuesByStartSecond = new TreeMap<>();
    result.windows().stream()
        .filter(window -> !window.period().matches("echo.*|skip"))
        .forEach(window ->
            valuesByStartSecond.merge(
                window.range().startSecond(), value.applyAsDouble(window), zoneMerger));
    return valuesByStartSecond.values().stream()
        .map(Summary::formatNumber)
        .collect(Collectors.joining(" "));
  }

  private static String formatSwap(Swap swap) {
    return "took %.1f s (%s), deletion %.1f, %.0f MB/s, %.0f%% downloaded"
        .formatted(
            (swap.finishedMillis() - swap.startMillis()) / 1000.0,
            swap.phaseSeconds().entrySet().stream()
                .map(phase -> "%s %.1f".formatted(phase.getKey(), phase.getValue()))
                .collect(Collectors.joining(" ")),
            (swap.endMillis() - swap.finishedMillis()) / 1000.0,
            swap.writtenBytesPerSecond() / 1e6,
            100 * swap.downloadedShare());
  }

  private static double findMaximum(Result result, Gauge gauge) {
    return streamPeriods(result)
        .mapToDouble(period -> period.gauges().getOrDefault(gauge, 0.0))
        .max()
        .orElse(0);
  }

  /** A percentile that falls among the failures is "inf". */
  static String formatNumber(double value) {
    return Double.isInfinite(value)
        ? "inf"
        : value < 10
            ? "%.2f".formatted(value)
            : value < 100 ? "%.1f".formatted(value) : "%.0f".formatted(value);
  }

  private static String joinLines(List<String> lines) {
    String text = String.join("\n", lines);
    String suffix = "... (truncated)";
    return text.length() < MAX_LENGTH
        ? text
        : text.substring(0, MAX_LENGTH - 1 - suffix.length()) + suffix;
  }
}

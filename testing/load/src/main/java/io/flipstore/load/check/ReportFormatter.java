package io.flipstore.load.check;

import io.flipstore.load.history.Counts;
import io.flipstore.load.history.HistoryEvent.Publish;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats a report as text: the window tables first, the summary last. */
final class ReportFormatter {
  private static final String WINDOW_ROW = "%6s  %-5s %-6s %10s %8s %8s %8s %8s %8s %7s%n";

  private final Formatter output = new Formatter(Locale.ROOT);

  private ReportFormatter() {}

  static String formatReport(CheckReport report) {
    ReportFormatter formatter = new ReportFormatter();
    formatter.appendWindows("Echo baseline", report.echo().windows());
    formatter.appendWindows("Lookups", report.lookups().windows());
    report.swaps().forEach(formatter::appendSwap);
    formatter.appendTransfer(report.transfer());
    formatter.appendCoverage(report.coverage());
    formatter.appendLoad("echo", report.echo());
    formatter.appendLoad("lookup", report.lookups());
    if (report.answerCount() + report.errorCount() > 0) {
      formatter.appendChecks(report);
    }
    return formatter.output.toString();
  }

  private void appendWindows(String title, List<Window> windows) {
    if (windows.isEmpty()) {
      return;
    }
    output.format("%s, latency in ms from the intended send time%n", title);
    output.format(
        WINDOW_ROW,
        "start",
        "zone",
        "phase",
        "requests",
        "p50",
        "p90",
        "p99",
        "p99.9",
        "max",
        "errors");
    for (Window window : windows) {
      Latency latency = window.totals().latencyMillis();
      output.format(
          WINDOW_ROW,
          (window.startSecond() - windows.getFirst().startSecond()) + "s",
          window.zone(),
          window.isDuringSwap() ? "swap" : "steady",
          window.totals().requestCount(),
          formatMillis(latency.p50()),
          formatMillis(latency.p90()),
          formatMillis(latency.p99()),
          formatMillis(latency.p999()),
          formatMillis(latency.max()),
          window.totals().errorCount());
    }
    output.format("%n");
  }

  private void appendSwap(SwapSummary swap) {
    Publish publish = swap.publish();
    output.format(
        "swap of %s to version %d: %s", publish.table(), publish.version(), publish.outcome());
    if (publish.finishedMillis() != 0) {
      output.format(
          " after %.1f s", (publish.finishedMillis() - publish.publishedMillis()) / 1000.0);
    }
    if (swap.flipDelayP99Millis() != null) {
      output.format(", flip reached 99%% of clients in %d ms", swap.flipDelayP99Millis());
    }
    output.format("%n");
  }

  private void appendTransfer(TransferSummary transfer) {
    if (transfer.serverCount() > 0) {
      output.format(
          "transfer: %.2f GB to %d servers; per transferring server median %.1f MB/s (min %.1f, max %.1f)%n",
          transfer.totalBytes() / 1e9,
          transfer.serverCount(),
          transfer.medianRate(),
          transfer.minRate(),
          transfer.maxRate());
    }
  }

  private void appendCoverage(CoverageSummary coverage) {
    if (coverage.sampleCount() > 0) {
      output.format(
          "zone coverage: a partition lacked a serving replica in %d of %d samples%n",
          coverage.samplesWithGaps().size(), coverage.sampleCount());
    }
  }

  private void appendLoad(String label, LoadSummary load) {
    RequestTotals totals = load.totals();
    if (totals.requestCount() == 0) {
      return;
    }
    output.format(
        "%s load: %d requests in %d s (%d/s), %.1f client CPU-seconds (%.0f answers each), max send delay %.1f ms%n",
        label,
        totals.requestCount(),
        load.durationSeconds(),
        totals.requestCount() / load.durationSeconds(),
        load.cpuSeconds(),
        load.answersPerCpuSecond(),
        totals.maxSendDelayMillis());
    appendLatency(label + " overall", totals.latencyMillis());
    appendLatency(label + " worst steady window", load.worstSteady());
    appendLatency(label + " worst swap window", load.worstSwap());
  }

  private void appendLatency(String label, @Nullable Latency latency) {
    if (latency != null) {
      output.format(
          "%-27s p50 %s  p90 %s  p99 %s  p99.9 %s ms%n",
          label + ":",
          formatMillis(latency.p50()),
          formatMillis(latency.p90()),
          formatMillis(latency.p99()),
          formatMillis(latency.p999()));
    }
  }

  private void appendChecks(CheckReport report) {
    RequestTotals totals = report.lookups().totals();
    Counts counts = totals.counts();
    output.format(
        "absent %.1f%%, hedged %.3f%%, cross-zone %.3f%%%n",
        toPercent(counts.absent(), counts.answers()),
        toPercent(counts.hedges(), counts.answers()),
        toPercent(counts.crossZone(), counts.answers()));
    appendErrors("errors during warm-up", report.lookups().warmUp());
    appendErrors("errors after warm-up", totals);
    if (report.unverifiedVersionCount() > 0) {
      output.format(
          "versions checked for one generation, but not for which (no publish or build record): %d%n",
          report.unverifiedVersionCount());
    }
    report.violations().forEach(violation -> output.format("VIOLATION %s%n", violation));
    output.format(
        "checked %d answers: %d wrong answers, %d regressions, %d errors; P1 to P3 %s%n",
        report.answerCount(),
        report.wrongAnswerCount(),
        report.regressionCount(),
        report.errorCount(),
        report.isCorrect() ? "not violated" : "VIOLATED");
  }

  private void appendErrors(String label, RequestTotals totals) {
    if (totals.errorCount() > 0) {
      output.format(
          "%s: %.4f%% %s%n",
          label, toPercent(totals.errorCount(), totals.requestCount()), totals.errorCountsByType());
    }
  }

  private static double toPercent(long count, long total) {
    return total == 0 ? 0 : 100.0 * count / total;
  }

  private static String formatMillis(double millis) {
    return Double.isInfinite(millis) ? "error" : String.format(Locale.ROOT, "%.3f", millis);
  }
}

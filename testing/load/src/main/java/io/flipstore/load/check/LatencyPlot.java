package io.flipstore.load.check;

import io.flipstore.load.history.HistoryEvent.Publish;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Draws the worst zone's latency per window as SVG, on a logarithmic axis, with swaps shaded. */
public final class LatencyPlot {
  private static final int LEFT = 64;
  private static final int RIGHT = 860;
  private static final int TOP = 66;
  private static final int BOTTOM = 340;
  private static final int LEGEND_Y = 392;
  private static final int LEGEND_ENTRY_WIDTH = 112;
  private static final double P99_LIMIT_MILLIS = 5;
  private static final String SWAP_COLOR = "#fdf0d5";
  private static final String SOLID = "none";
  private static final String DASHED = "6 4";

  private final Formatter svg = new Formatter(Locale.ROOT);
  private final CheckReport report;
  private final long startSecond;
  private final long durationSeconds;
  private final double minMillis;
  private final double maxMillis;
  private int legendX = LEFT;

  private LatencyPlot(CheckReport report) {
    this.report = report;
    startSecond = report.lookups().getStartSecond();
    durationSeconds = report.lookups().durationSeconds();
    DoubleSummaryStatistics range =
        Stream.concat(report.lookups().windows().stream(), report.echo().windows().stream())
            .map(window -> window.totals().latencyMillis())
            .flatMapToDouble(
                latency -> DoubleStream.of(latency.p50(), latency.p999(), P99_LIMIT_MILLIS))
            .filter(millis -> millis > 0 && Double.isFinite(millis))
            .summaryStatistics();
    minMillis = range.getMin() / 1.5;
    maxMillis = range.getMax() * 1.5;
  }

  /** Writes the plot of {@code report} to {@code file}. Errors are drawn at the top edge. */
  public static void writePlot(CheckReport report, Path file) throws IOException {
    if (report.lookups().windows().isEmpty()) {
      throw new IOException("Cannot draw " + file + ": the history has no lookups after warm-up");
    }
    Files.writeString(file, new LatencyPlot(report).drawPlot());
  }

  private String drawPlot() {
    svg.format(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 880 410' font-family='sans-serif' font-size='12'>%n");
    svg.format("<rect width='880' height='410' fill='white'/>%n");
    drawTitle();
    report.swaps().forEach(swap -> drawSwap(swap.publish()));
    drawAxes();
    List<Window> windows = report.lookups().windows();
    drawSeries("p50", "#009e73", SOLID, getWorstByWindow(windows, Latency::p50));
    drawSeries("p90", "#56b4e9", SOLID, getWorstByWindow(windows, Latency::p90));
    drawSeries("p99", "#003f88", SOLID, getWorstByWindow(windows, Latency::p99));
    drawSeries("p99.9", "#cc79a7", SOLID, getWorstByWindow(windows, Latency::p999));
    if (!report.echo().windows().isEmpty()) {
      boolean isConcurrent = report.echo().windows().getLast().startSecond() >= startSecond;
      drawSeries(
          "echo p99",
          "#666666",
          DASHED,
          isConcurrent
              ? getWorstByWindow(report.echo().windows(), Latency::p99)
              : Map.of(startSecond, report.echo().totals().latencyMillis().p99()));
    }
    drawSeries("p99 limit", "#d55e00", DASHED, Map.of(startSecond, P99_LIMIT_MILLIS));
    svg.format(
        "<rect x='%d' y='%d' width='28' height='12' fill='%s'/>%n",
        legendX, LEGEND_Y - 6, SWAP_COLOR);
    drawText(legendX + 34, LEGEND_Y + 4, "start", "swap");
    return svg.format("</svg>%n").toString();
  }

  private void drawTitle() {
    Window first = report.lookups().windows().getFirst();
    svg.format(
        "<text x='%d' y='26' font-size='16' font-weight='bold'>Lookup latency, worst zone per %d-second window</text>%n",
        LEFT, first.endSecond() - first.startSecond());
    svg.format(
        "<text x='%d' y='46'>%,d requests/s, %.0f MB/s per transferring server, %,d errors, %,d wrong answers</text>%n",
        LEFT,
        report.lookups().totals().requestCount() / durationSeconds,
        report.transfer().medianRate(),
        report.errorCount(),
        report.wrongAnswerCount());
  }

  private void drawSwap(Publish publish) {
    double left = toX(publish.publishedMillis() / 1000.0);
    double right = publish.finishedMillis() == 0 ? RIGHT : toX(publish.finishedMillis() / 1000.0);
    svg.format(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s'/>%n",
        left, TOP, right - left, BOTTOM - TOP, SWAP_COLOR);
  }

  private void drawAxes() {
    int[] multiples = maxMillis / minMillis > 10_000 ? new int[] {1} : new int[] {1, 2, 5};
    for (int exponent = -3; Math.pow(10, exponent) <= maxMillis; exponent++) {
      for (int multiple : multiples) {
        BigDecimal tick = BigDecimal.valueOf(multiple, -exponent);
        if (tick.doubleValue() >= minMillis && tick.doubleValue() <= maxMillis) {
          double y = toY(tick.doubleValue());
          svg.format("<path d='M%d %.1fH%d' stroke='#dddddd'/>%n", LEFT, y, RIGHT);
          drawText(LEFT - 6, y + 4, "end", tick.toPlainString() + " ms");
        }
      }
    }
    long stepSeconds = 10 * Math.ceilDiv(durationSeconds, 120);
    for (long second = 0; second <= durationSeconds; second += stepSeconds) {
      drawText(toX((double) (startSecond + second)), BOTTOM + 18, "middle", second + " s");
    }
    svg.format("<path d='M%d %dV%dH%d' fill='none' stroke='#333333'/>%n", LEFT, TOP, BOTTOM, RIGHT);
  }

  private void drawSeries(
      String label, String color, String dashes, Map<Long, Double> millisBySecond) {
    svg.format(
        "<path fill='none' stroke='%s' stroke-width='2' stroke-dasharray='%s' d='", color, dashes);
    svg.format(
        "M%d %dh28M%d %.1f",
        legendX, LEGEND_Y, LEFT, toY(millisBySecond.values().iterator().next()));
    millisBySecond.forEach(
        (second, millis) -> svg.format("H%.1fV%.1f", toX(second.doubleValue()), toY(millis)));
    svg.format("H%d'/>%n", RIGHT);
    drawText(legendX + 34, LEGEND_Y + 4, "start", label);
    legendX += LEGEND_ENTRY_WIDTH;
  }

  private void drawText(double x, double y, String anchor, String text) {
    svg.format("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>%n", x, y, anchor, text);
  }

  private static Map<Long, Double> getWorstByWindow(
      List<Window> windows, ToDoubleFunction<Latency> percentile) {
    Map<Long, Double> worst = new TreeMap<>();
    for (Window window : windows) {
      worst.merge(
          window.startSecond(),
          percentile.applyAsDouble(window.totals().latencyMillis()),
          Math::max);
    }
    return worst;
  }

  private double toX(double epochSecond) {
    return LEFT + (RIGHT - LEFT) * Math.clamp((epochSecond - startSecond) / durationSeconds, 0, 1);
  }

  private double toY(double millis) {
    double fraction = Math.log(millis / minMillis) / Math.log(maxMillis / minMillis);
    return BOTTOM - (BOTTOM - TOP) * Math.clamp(fraction, 0, 1);
  }
}

package io.flipstore.load.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.flipstore.load.history.Counts;
import io.flipstore.load.history.Histograms;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.Publish;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryEvent.Transfer;
import io.flipstore.load.history.HistoryEvent.VersionObservation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckReportTest {
  private final List<HistoryEvent> events = new ArrayList<>();

  @Test
  void errorsCountAsOverEveryLimit() {
    addInterval("a", 0, 200, 2);
    Latency latency = checkEvents().lookups().worstSteady();
    assertThat(latency.p90()).isEqualTo(0.2);
    assertThat(latency.p99()).isInfinite();
  }

  @Test
  void findsWorstWindowOfAnyZonePerPhase(@TempDir Path directory) throws Exception {
    for (int second = 100; second <= 130; second++) {
      addInterval("a", second, second == 105 ? 1000 : 200, 0);
      addInterval("b", second, second == 115 ? 7000 : 200, 0);
    }
    events.add(new Publish("t", 2, "build", "live", 112_000, 999_000, Map.of(), 116_000));
    CheckReport report = checkEvents();

    assertThat(report.lookups().windows())
        .map(Window::isDuringSwap)
        .containsExactly(false, false, true, true, false, false);
    assertThat(report.lookups().worstSteady().p99()).isCloseTo(1, withinPercentage(1));
    assertThat(report.lookups().worstSwap().p99()).isCloseTo(7, withinPercentage(1));
    Path plot = directory.resolve("latency.svg");
    LatencyPlot.writePlot(report, plot);
    assertThat(
            DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(plot.toFile())
                .getDocumentElement()
                .getTextContent())
        .contains("10-second window", "p99");
    assertThat(plot).content().doesNotContain("NaN", "Infinity");
  }

  @Test
  void countsDeletionAfterASwapAsSwapTime() {
    for (int second = 100; second <= 140; second++) {
      addInterval("a", second, 200, 0);
    }
    events.add(new Publish("t", 2, "build", "live", 112_000, 999_000, Map.of(), 116_000));
    events.add(new HistoryEvent.Deletion(116_000, 124_000));

    assertThat(checkEvents().lookups().windows())
        .map(Window::isDuringSwap)
        .containsExactly(false, true, true, false);
  }

  @Test
  void detectsProcessesThatDisagreeAboutOneVersion() {
    events.add(new VersionObservation("t", 5, List.of(1), List.of()));
    events.add(new VersionObservation("t", 5, List.of(2), List.of()));
    assertThat(checkEvents().violations())
        .singleElement()
        .asString()
        .contains("different generations");
  }

  @Test
  void detectsReusedVersionNumber() {
    events.add(new Publish("t", 2, "first", "live", 1, 9, Map.of(), 2));
    events.add(new Publish("t", 2, "second", "live", 3, 9, Map.of(), 4));
    assertThat(checkEvents().violations())
        .singleElement()
        .asString()
        .contains("one number names builds");
  }

  @Test
  void transferRateSurvivesCounterReset() {
    events.add(new Transfer("s", 1, 500_000_000, 9000));
    events.add(new Transfer("s", 2, 700_000_000, 11_000));
    events.add(new Transfer("s", 3, 100_000_000, 1000));
    assertThat(checkEvents().transfer())
        .isEqualTo(new TransferSummary(1, 300_000_000, 100, 100, 100));
  }

  private void addInterval(String zone, long second, long latencyMicros, long errorCount) {
    Histogram histogram = new Histogram(Histograms.SIGNIFICANT_DIGITS);
    histogram.recordValueWithCount(latencyMicros, 100 - errorCount);
    events.add(
        new Interval(
            TargetKind.LOOKUP,
            zone,
            second,
            false,
            Histograms.encodeHistogram(histogram),
            Map.of("Timeout", errorCount),
            Counts.ZERO,
            0));
  }

  private CheckReport checkEvents() {
    return CheckReport.checkHistory(new History(events), 10);
  }
}

package io.flipstore.benchmarks.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.benchmarks.runner.HostSampler.Gauge;
import io.flipstore.benchmarks.runner.HostSampler.Sample;
import io.flipstore.load.history.Counts;
import io.flipstore.load.history.Histograms;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryEvent.Traffic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class ResultTest {
  @Test
  void attributesWindowsToSwapsFaultsAndExternalRanges() throws IOException {
    Result result = createResult("ranges=zone-down:45:10");

    assertThat(result.periods())
        .extracting(
            Result.Period::name,
            Result.Period::seconds,
            Result.Period::failedCount,
            period -> period.worstMillis().max())
        .containsExactly(
            tuple("steady", 10L, 0L, 0.109),
            tuple("swap", 20L, 0L, 0.129),
            tuple("kill", 10L, 7L, Double.POSITIVE_INFINITY),
            tuple("zone-down", 10L, 0L, 0.154));
    assertThat(Summary.formatResult(result))
        .contains("steady 10s: 0.10 0.11 0.11 0.11, 0, 1.050, 2.0%");
  }

  @Test
  void flagsOnlyPeriodsInWhichHarnessWasSaturated() throws IOException {
    assertThat(createResult("ranges=").bottlenecks())
        .isEqualTo(
            Map.of("delay line saturated", Set.of("kill"), "generator sent late", Set.of("swap")));
  }

  /** Second N has a latency of 100 + N microseconds. A swap runs from second 10 to 19. */
  private static Result createResult(String override) throws IOException {
    Settings settings =
        Settings.readScenario(SettingsTest.SCENARIOS, "defaults").withOverrides(List.of(override));
    List<HistoryEvent> events = new ArrayList<>();
    for (int second = 0; second < 60; second++) {
      events.add(
          new Interval(
              TargetKind.LOOKUP,
              "a",
              second,
              false,
              encodeLatency(100 + second),
              second == 39 ? Map.of("Timeout", 7L) : Map.of(),
              new Counts(100, 0, 0, 0, 5, 2),
              0));
      events.add(
          new Traffic(
              TargetKind.LOOKUP, "a", second, 100, 105, encodeLatency(second == 15 ? 5000 : 10)));
    }
    List<TimeRange> steps =
        List.of(
            new TimeRange(TargetKind.LOOKUP, "", 0, 30),
            new TimeRange(TargetKind.LOOKUP, "kill", 30, 40),
            new TimeRange(TargetKind.LOOKUP, "", 40, 60));
    Swap swap = new Swap(10_000, 18_000, 19_000, Map.of(), Map.of(), 0, 0, List.of(), List.of());
    Sample sample =
        new Sample(35, Map.of(Gauge.DELAY_DROPPED_PACKETS, 3.0), HostUsage.sumUsages(List.of()));
    return Result.mergeRecords(
        "test",
        settings,
        List.of(
            new HostRecord(
                "host",
                settings,
                steps,
                List.of(swap),
                events,
                List.of(),
                List.of(sample),
                List.of(),
                List.of())),
        List.of());
  }

  static String encodeLatency(long micros) {
    Histogram histogram = new Histogram(Histograms.SIGNIFICANT_DIGITS);
    histogram.recordValueWithCount(micros, 100);
    return Histograms.encodeHistogram(histogram);
  }
}

package io.flipstore.coordinator.latency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.WorstLatency;
import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LatencyStoreTest {
  private long nowMillis = Duration.ofDays(20_000).toMillis();
  private final LatencyStore store = new LatencyStore(() -> nowMillis);

  @Test
  void oneSlowWindowStaysVisibleForADay() {
    addWindows(100, 1);
    addWindows(1, 40);
    addWindows(23 * 360, 1);
    ZoneHistory history = store.getHistory("t").getFirst();
    assertThat(history.lastHour()).hasSize(359).allMatch(point -> point.p99Micros() <= 1000);
    assertThat(history.lastDay()).filteredOn(point -> point.p99Micros() > 30_000).hasSize(1);

    addWindows(360, 1);
    assertThat(store.getHistory("t").getFirst().lastDay())
        .hasSize(360)
        .allMatch(point -> point.p99Micros() <= 1000);

    nowMillis += Duration.ofHours(25).toMillis();
    store.deleteIdleTables();
    assertThat(store.getTotals()).isEmpty();
  }

  @Test
  void mergeFillsGapsAndCountsNothingTwice() throws IOException {
    addWindows(48, 1);
    LatencyStore restarted = new LatencyStore(() -> nowMillis);
    for (int count = 0; count < 2; count++) {
      HistoryCodec.decodeHistories("c", HistoryCodec.encodeHistories("c", store.getHistory("t")))
          .forEach(restarted::mergeHistory);
    }
    assertThat(restarted.getHistory("t")).isEqualTo(store.getHistory("t"));
  }

  @Test
  void damagedOrForeignHistoryIsRefused() throws IOException {
    addWindows(3, 1);
    byte[] intact = HistoryCodec.encodeHistories("c", store.getHistory("t"));
    assertThatThrownBy(() -> HistoryCodec.decodeHistories("other", intact))
        .hasMessageContaining("cluster id c, expected other");
    int gzipHeaderBytes = 10;
    for (int index = gzipHeaderBytes; index < intact.length; index++) {
      byte[] flipped = intact.clone();
      flipped[index] ^= (byte) 0xFF;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, index))) {
        assertThatThrownBy(() -> HistoryCodec.decodeHistories("c", damaged))
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void swapKeepsItsWorstWindowAcrossALeaderChange() {
    addWindows(1, 200);
    addWindows(6, 3);
    store.addReport(new LookupReport("a", Map.of("t", createHistogram(100, 8, 0))), nowMillis);
    nowMillis += 1_000;
    long publishedAtMillis = nowMillis;
    SwapObservation first =
        new SwapObservation(store.getHistory("t"), publishedAtMillis, null, nowMillis);
    first.addCounts("a", createHistogram(1000, 3, 0));
    first.addCounts("b", createHistogram(1000, 40, 0));
    first.addCounts("c", createHistogram(1, 500, 1));
    SwapLatency stored = first.computeLatency(nowMillis + 10_000, false);

    SwapObservation second =
        new SwapObservation(List.of(), publishedAtMillis, stored, nowMillis + 15_000);
    second.addCounts("a", createHistogram(1000, 3, 1));

    assertThat(second.computeLatency(nowMillis + 16_000, true))
        .isEqualTo(
            new SwapLatency(
                new WorstLatency(2950, 2995, "a", 0), new WorstLatency(39_000, 39_900, "b", 1001)));
  }

  @Test
  void lateReportsCountInTheWindowsOfTheirCalls() {
    addWindows(6, 1);
    for (long ageMillis = 5_000; ageMillis < 60_000; ageMillis += 10_000) {
      store.addReport(
          new LookupReport("a", Map.of("t", createHistogram(5, 40, 1)), ageMillis), nowMillis);
    }

    ZoneHistory history = store.getHistory("t").getFirst();
    assertThat(history.lastHour())
        .hasSize(6)
        .allMatch(point ->
            point.errorCount() == 5 && point.p90Micros() <= 1000 && point.p99Micros() > 30_000);
    assertThat(history.lastDay()).extracting(LatencyPoint::errorCount).containsExactly(30L);
  }

  @Test
  void reportThatReachesAPausedCoordinatorLateIsPlottedOnce() {
    LatencyStore paused = new LatencyStore(() -> nowMillis);
    LookupReport report = new LookupReport("a", Map.of("t", createHistogram(5, 40, 1)));
    long sentAtMillis = nowMillis;
    store.addReport(report, sentAtMillis);
    nowMillis += Duration.ofMinutes(10).toMillis();
    paused.addReport(report, sentAtMillis);

    paused.getHistory("t").forEach(store::mergeHistory);

    ZoneHistory history = store.getHistory("t").getFirst();
    assertThat(history.lastHour()).extracting(LatencyPoint::errorCount).containsExactly(5L);
    assertThat(history.lastDay()).isEqualTo(history.lastHour());
  }

  @Test
  void summaryPointsToAnIncidentForADay() {
    long incidentMillis = nowMillis;
    long ageMillis = Duration.ofHours(2).toMillis();
    nowMillis += ageMillis;
    store.addReport(
        new LookupReport("a", Map.of("t", createHistogram(100, 40, 1)), ageMillis), nowMillis);
    addWindows(360, 1);

    LatencyStore.ZoneSummary summary = store.getSummaries().getFirst();
    assertThat(summary.recentErrorCount()).isZero();
    assertThat(summary.dayErrorCount()).isEqualTo(100);
    assertThat(summary.lastFailure().startAtMillis()).isEqualTo(incidentMillis);
    assertThat(summary.slowest()).isEqualTo(summary.lastFailure());
  }

  private void addWindows(int windowCount, long latencyMillis) {
    LookupReport report =
        new LookupReport("a", Map.of("t", createHistogram(100, latencyMillis, 0)));
    for (int index = 0; index < windowCount; index++) {
      store.addReport(report, nowMillis);
      nowMillis += LatencyPoint.WINDOW_MILLIS;
    }
  }

  private static LookupHistogram createHistogram(
      int callCount, long latencyMillis, int errorsPerCall) {
    LookupHistogram histogram = new LookupHistogram();
    for (int index = 0; index < callCount; index++) {
      histogram.recordCall(latencyMillis * 1_000_000, 1, 0, errorsPerCall);
    }
    return histogram;
  }
}

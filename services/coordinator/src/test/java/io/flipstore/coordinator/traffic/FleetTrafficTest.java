package io.flipstore.coordinator.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.TrafficReport;
import io.flipstore.adminapi.heartbeat.TrafficReport.CallerUsage;
import io.flipstore.adminapi.heartbeat.TrafficReport.HotKey;
import io.flipstore.adminapi.status.TopDimension;
import io.flipstore.adminapi.status.TopReport.Row;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class FleetTrafficTest {
  private static final int SERVER_COUNT = 300;
  private static final long RATE = 30_000;

  private final Random random = new Random(1);
  private long nowMillis;
  private final FleetTraffic traffic = new FleetTraffic(() -> nowMillis);
  private final Map<Integer, Double> shares = new HashMap<>();

  @Test
  void callerUnderItsRateGetsNoShareHoweverUnevenItIs() {
    for (int second = 0; second < 60; second++) {
      int hotServer = random.nextInt(SERVER_COUNT);
      boolean isBurst = second % 3 == 0;
      runSecond(server -> server == hotServer ? RATE / 2 : isBurst ? RATE / SERVER_COUNT : 0);
      assertThat(shares).isEmpty();
    }
  }

  @Test
  void callerOverItsRateGetsItInProportionToDemandAndRecovers() {
    IntToLongFunction flood = server -> server < 100 ? 200 + 20L * server : 0;
    IntStream.range(0, 5).forEach(_ -> runSecond(flood));
    assertThat(runSecond(flood)).isBetween(RATE * 85 / 100, RATE);
    assertThat(shares.get(90)).isCloseTo(10 * shares.get(0), Percentage.withPercentage(10));

    IntToLongFunction modest = server -> server < 100 ? RATE / 200 : 0;
    IntStream.range(0, 6).forEach(_ -> runSecond(modest));
    assertThat(runSecond(modest)).isEqualTo(RATE / 2);
    IntStream.range(0, 65).forEach(_ -> runSecond(modest));
    assertThat(shares).isEmpty();
  }

  @Test
  void burstsBetweenPausesStayUnderTheRate() {
    runSecond(_ -> RATE);
    long admittedCount = 0;
    for (int second = 1; second <= 100; second++) {
      long demand = second % 10 == 0 ? RATE : 0;
      admittedCount += runSecond(_ -> demand);
    }
    assertThat(admittedCount).isLessThan(100 * RATE);
  }

  @Test
  void newCauseRanksFirstWithinSecondsAndLeavesAfterAMinute() {
    for (; nowMillis < 100_000; nowMillis += 1000) {
      reportTables(Map.of("cookies", 1000L));
    }
    for (; nowMillis < 104_000; nowMillis += 1000) {
      reportTables(Map.of("cookies", 1000L, "optout", 3000L));
    }
    assertThat(traffic.getTop(TopDimension.TABLE).rows())
        .extracting(Row::name)
        .containsExactly("optout", "cookies");
    assertThat(traffic.getTop(TopDimension.TABLE).rows().getLast().keysPerSecond()).isEqualTo(1000);
    nowMillis += 60_000;
    assertThat(traffic.getTop(TopDimension.TABLE).rows()).isEmpty();
  }

  @Test
  void hotKeySurvivesMoreKeysThanTheRankingHolds() {
    reportKey("cookies", new byte[] {-1}, 1000);
    for (int index = 0; index < 3 * Ranking.MAX_NAME_COUNT; index++) {
      reportKey("cookies", ("key" + index).getBytes(StandardCharsets.UTF_8), 3);
    }
    assertThat(traffic.getTop(TopDimension.KEY).rows().getFirst())
        .isEqualTo(new Row("/w==", "base64", "cookies", 1000, 1000, 0));
  }

  @Test
  void erasureRemovesATablesKeysAndThoseInFlight() {
    reportKey("cookies", new byte[] {'a'}, 10);
    reportKey("segments", new byte[] {'b'}, 10);
    traffic.eraseKeys("cookies");
    nowMillis += 1000;
    reportKey("cookies", new byte[] {'a'}, 10);
    assertThat(traffic.getTop(TopDimension.KEY).rows()).extracting(Row::name).containsExactly("b");
  }

  private void reportTables(Map<String, Long> tables) {
    traffic.exchangeReport("server", new TrafficReport(1000, 1, List.of(), tables, List.of()));
  }

  private void reportKey(String table, byte[] key, long count) {
    traffic.exchangeReport(
        "server",
        new TrafficReport(
            1000, count, List.of(), Map.of(), List.of(new HotKey(table, key, count))));
  }

  /** Lets each server admit up to its share and report that. Returns the admitted keys. */
  private long runSecond(IntToLongFunction demands) {
    long startMillis = nowMillis;
    long totalCount = 0;
    for (int server = 0; server < SERVER_COUNT; server++) {
      nowMillis = startMillis + 1000L * (server + 1) / SERVER_COUNT;
      long demand = demands.applyAsLong(server);
      long admittedCount = Math.min(demand, Math.round(shares.getOrDefault(server, (double) RATE)));
      totalCount += admittedCount;
      List<CallerUsage> usage =
          List.of(new CallerUsage("job", demand, demand - admittedCount, RATE));
      Double share =
          traffic
              .exchangeReport(
                  "server-" + server,
                  demand == 0 ? null : new TrafficReport(1000, demand, usage, Map.of(), List.of()))
              .get("job");
      shares.compute(server, (_, _) -> share);
    }
    return totalCount;
  }
}

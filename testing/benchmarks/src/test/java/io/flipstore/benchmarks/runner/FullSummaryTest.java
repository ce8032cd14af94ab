package io.flipstore.benchmarks.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.benchmarks.runner.HostSampler.Sample;
import io.flipstore.benchmarks.runner.HostUsage.Counter;
import io.flipstore.benchmarks.runner.Swap.Download;
import io.flipstore.load.history.Counts;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Connections;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryEvent.Traffic;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullSummaryTest {
  private static final HostUsage SERVER_USAGE =
      new HostUsage(
          Map.of(
              Counter.TOTAL_TICKS, 400L,
              Counter.IDLE_TICKS, 100L,
              Counter.STEAL_TICKS, 20L,
              Counter.PROCESS_TICKS, 160L),
          Map.of("lookup", 80L, "C2 CompilerThre", 40L, "heartbeat", 8L));

  private final Settings settings;

  FullSummaryTest() throws IOException {
    settings =
        Settings.readScenario(SettingsTest.SCENARIOS, "defaults")
            .withValue("servers_per_host", 2)
            .withValue(
                "hosts", "first:a:blob,builder,coordinator,server x:a:load y:a:load z:b:load");
  }

  @Test
  void separatesTypicalHostFromWorstHostAndFromSingleClients() {
    assertThat(formatResult())
        .contains(
            "| swap, 10 s | 0.10 / 0.10 / 0.10 | inf (z) | inf | 0.02 / 0.02 / 0.02 | 50 (7.6923%)"
                + " | 0 | 4.0% | 1.100 | 3.00 | 7.0 |")
        .contains("| swap | b | 50 | Timeout 50 |");
  }

  @Test
  void namesLastServerWithItsHostsIdleAndStealTime() {
    assertThat(formatResult())
        .contains("| From the publish until downloaded (2 servers) | 2 | 6 | 6 | 0 |")
        .contains("| server-a-1 | first | 6 | 7, and 1 pending | 25% | 0% | 5% |");
  }

  @Test
  void dividesAllCpuTimeAmongRows() {
    assertThat(formatResult())
        .contains(
            """
            | Server loops | 20.0 | 20.0 |
            | JIT | 10.0 | 10.0 |
            | Rest of JVM | 10.0 | 10.0 |
            | Outside the JVMs | 30.0 | 30.0 |
            | Steal | 5.0 | 5.0 |
            | Idle | 25.0 | 25.0 |
            """);
  }

  private String formatResult() {
    Swap swap =
        new Swap(
            0,
            7000,
            8000,
            Map.of(),
            Map.of(),
            0,
            0,
            List.of(),
            List.of(
                new Download("server-a-0", 2000, 5_000_000, 0),
                new Download("server-a-1", 6000, 7_000_000, 1_000_000)));
    List<HostRecord> records =
        List.of(
            createRecord("first", List.of(), List.of(), SERVER_USAGE).withSwaps(List.of(swap)),
            createLoadRecord("x", "a", 50, Map.of()),
            createLoadRecord("y", "a", 100, Map.of()),
            createLoadRecord("z", "b", 200, Map.of("Timeout", 50L)));
    return new FullSummary(
            Result.mergeRecords("test", settings, records, List.of()),
            new Breakdown(new Topology(settings), records))
        .formatResult();
  }

  private HostRecord createLoadRecord(
      String host, String zone, long latencyMicros, Map<String, Long> errors) {
    return createRecord(
        host,
        createEvents(zone, latencyMicros, errors),
        createEvents(zone, 20, Map.of()),
        new HostUsage(Map.of(Counter.PACKETS, 650L), Map.of()));
  }

  private HostRecord createRecord(
      String host, List<HistoryEvent> events, List<HistoryEvent> singleEvents, HostUsage usage) {
    return new HostRecord(
        host,
        settings,
        List.of(new TimeRange(TargetKind.LOOKUP, "", 0, 10)),
        List.of(),
        events,
        singleEvents,
        List.of(new Sample(1, Map.of(), usage)),
        List.of(),
        List.of());
  }

  /** One process with two clients gets 100 answers in second 1. */
  private static List<HistoryEvent> createEvents(
      String zone, long latencyMicros, Map<String, Long> errors) {
    String latencies = ResultTest.encodeLatency(latencyMicros);
    Counts counts = new Counts(100, 0, 0, 0, 10, 4);
    return List.of(
        new Interval(TargetKind.LOOKUP, zone, 1, false, latencies, errors, counts, 0),
        new Traffic(TargetKind.LOOKUP, zone, 1, 100, 110, ResultTest.encodeLatency(1)),
        new Connections(1, 2, 14));
  }
}

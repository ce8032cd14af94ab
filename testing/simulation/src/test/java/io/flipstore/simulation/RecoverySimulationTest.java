package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.reconciler.SwapSettings;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Changes a fleet whose servers hold 1 GB of twenty tables each, and whose lookups are always late.
 * {@code -Dsimulation.serverCount} enlarges it, and it prints the figures of each change.
 */
class RecoverySimulationTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int TABLE_COUNT = 20;
  private static final long SERVER_BYTES = 1_000_000_000;
  private static final long MAX_PARTITION_BYTES = 48 << 20;
  private static final long LATE_BYTES_PER_SECOND = 6_250_000;
  private static final long FULL_BYTES_PER_SECOND = 65_000_000;
  private static final long GRACE_MILLIS = 10_000;
  private static final long STEP_MILLIS = 100;

  /** For planning, heartbeats, the handover and uneven shares. */
  private static final long OVERHEAD_MILLIS = 8_000;

  private static final long MOVE_MILLIS =
      SERVER_BYTES * 1000 / SimulatedServer.MIN_REPLICA_BYTES_PER_SECOND;

  private final int zoneServerCount = Integer.getInteger("simulation.serverCount", 90) / 3;
  private final SimulatedCluster cluster = new SimulatedCluster(1, createSettings(), STEP_MILLIS);

  /**
   * {@code byteRatio} compares the completed downloads with the bytes of the servers that changed.
   */
  private record Outcome(long durationMillis, double byteRatio) {}

  @BeforeEach
  void loadTables() {
    cluster.addServers(ZONES, zoneServerCount);
    cluster.scheduler.runFor(3_000);
    cluster.transferBytesPerSecond = 1L << 40;
    for (int index = 0; index < TABLE_COUNT; index++) {
      long sizeBytes =
          SERVER_BYTES * zoneServerCount * 2 * (index + 1) / (TABLE_COUNT * (TABLE_COUNT + 1));
      int partitionCount = 2 * Integer.highestOneBit((int) (sizeBytes / MAX_PARTITION_BYTES));
      cluster.startSwap(
          "table-" + index,
          cluster.blobStore.createBuild(
              cluster.random, partitionCount, sizeBytes / partitionCount));
    }
    for (int index = 0; index < TABLE_COUNT; index++) {
      assertThat(cluster.waitForOutcome("table-" + index, 1).outcome()).isEqualTo(SwapOutcome.LIVE);
    }
    cluster.scheduler.runFor(5_000);
    cluster.transferBytesPerSecond = FULL_BYTES_PER_SECOND;
    cluster.servers.forEach(RecoverySimulationTest::delayLookups);
  }

  @Test
  void lostServersAreRepairedAtFullSpeed() {
    List<SimulatedServer> machine = selectServers("b", zoneServerCount / 20);
    Outcome machineLost =
        measureChange("machine lost", machine, () -> machine.forEach(SimulatedServer::killProcess));
    List<SimulatedServer> third = selectServers("a", zoneServerCount / 3);
    Outcome thirdLost =
        measureChange("third lost", third, () -> third.forEach(SimulatedServer::killProcess));

    assertThat(machineLost.durationMillis).isLessThan(GRACE_MILLIS + 2_000);
    assertThat(thirdLost.durationMillis)
        .isLessThan(GRACE_MILLIS + SERVER_BYTES * 500 / FULL_BYTES_PER_SECOND + OVERHEAD_MILLIS);
    assertThat(List.of(machineLost.byteRatio, thirdLost.byteRatio)).containsOnly(1.0);
  }

  @Test
  void replacedZoneDownloadsEachByteOnceAtFullSpeed() {
    List<SimulatedServer> zone = selectServers("c", zoneServerCount);

    Outcome outcome =
        measureChange(
            "zone replaced",
            zone,
            () ->
                zone.forEach(server -> {
                  server.killProcess();
                  server.replaceDisk();
                  cluster.scheduler.scheduleOnce(
                      cluster.random.nextLong(8_000, 16_000), server::startProcess);
                }));

    assertThat(outcome.durationMillis)
        .isLessThan(16_000 + SERVER_BYTES * 1000 / FULL_BYTES_PER_SECOND + OVERHEAD_MILLIS);
    assertThat(outcome.byteRatio).isOne();
  }

  @Test
  void halvingAndDoublingEndInTheTimeOfTheLowestRate() {
    List<SimulatedServer> half = selectServers("a", zoneServerCount / 2);
    List<String> ids = half.stream().map(server -> server.id).toList();

    Outcome halved = measureChange("halved", half, () -> cluster.getReconciler().drainServers(ids));
    Outcome doubled =
        measureChange("doubled", half, () -> ids.forEach(cluster.getReconciler()::undrainServer));

    assertThat(List.of(halved.durationMillis, doubled.durationMillis))
        .allMatch(millis -> millis < MOVE_MILLIS + OVERHEAD_MILLIS);
    assertThat(List.of(halved.byteRatio, doubled.byteRatio)).containsOnly(1.0);
  }

  @Test
  void serversThatJoinOneByOneMoveFewBytesTwice() {
    List<SimulatedServer> added =
        IntStream.range(0, zoneServerCount).mapToObj(_ -> cluster.addServer("a")).toList();
    added.forEach(SimulatedServer::killProcess);
    added.forEach(RecoverySimulationTest::delayLookups);

    Outcome outcome =
        measureChange(
            "doubled in waves",
            added,
            () -> {
              for (int index = 0; index < added.size(); index++) {
                cluster.scheduler.scheduleOnce(index % 5 * 4_000L, added.get(index)::startProcess);
              }
            });

    assertThat(outcome.byteRatio).isLessThan(1.1);
    assertThat(outcome.durationMillis).isLessThan(16_000 + MOVE_MILLIS / 2 + OVERHEAD_MILLIS);
  }

  private Outcome measureChange(String name, List<SimulatedServer> changed, Runnable change) {
    long initialBytes = sumBytes(changed, server -> server.disk.getUsedBytes());
    long initialCompletedBytes = sumCompletedBytes();
    long startMillis = cluster.getNowMillis();
    change.run();
    long lastIncompleteMillis = startMillis;
    while (cluster.getNowMillis() - lastIncompleteMillis < 15_000) {
      cluster.scheduler.runFor(500);
      if (isIncomplete(cluster.getReconciler().getStatus())) {
        lastIncompleteMillis = cluster.getNowMillis();
      }
      assertThat(lastIncompleteMillis - startMillis).isLessThan(10 * ScenarioFixture.MINUTE_MILLIS);
    }
    long neededBytes =
        Math.max(initialBytes, sumBytes(changed, server -> server.disk.getUsedBytes()));
    Outcome outcome =
        new Outcome(
            lastIncompleteMillis - startMillis,
            (double) (sumCompletedBytes() - initialCompletedBytes) / neededBytes);
    LongSummaryStatistics bytes =
        cluster.servers.stream()
            .filter(server -> server.isUp && server.zone.equals(changed.getFirst().zone))
            .mapToLong(server -> server.disk.getUsedBytes())
            .filter(usedBytes -> usedBytes > 0)
            .summaryStatistics();
    System.out.printf(
        "%s: %s; fullest and emptiest server over the mean %.3f, %.3f%n",
        name, outcome, bytes.getMax() / bytes.getAverage(), bytes.getMin() / bytes.getAverage());
    assertThat(bytes.getMax() / bytes.getAverage()).isLessThan(1.15);
    return outcome;
  }

  private static boolean isIncomplete(ClusterStatus status) {
    return status.servers().stream()
        .anyMatch(server ->
            server.health() == ServerHealth.SERVING
                ? server.pendingBytes() > 0
                : server.health() != ServerHealth.DRAINED && server.health() != ServerHealth.LOST);
  }

  private List<SimulatedServer> selectServers(String zone, int count) {
    return cluster.servers.stream()
        .filter(server -> server.zone.equals(zone))
        .limit(count)
        .toList();
  }

  private long sumCompletedBytes() {
    return sumBytes(cluster.servers, server -> server.disk.completedBytes);
  }

  private static long sumBytes(
      List<SimulatedServer> servers, ToLongFunction<SimulatedServer> bytes) {
    return servers.stream().mapToLong(bytes).sum();
  }

  private static void delayLookups(SimulatedServer server) {
    server.baseBytesPerSecond = LATE_BYTES_PER_SECOND;
    server.hasLateLookups = true;
  }

  private static SwapSettings createSettings() {
    SwapSettings defaults = SwapSettings.DEFAULTS;
    return new SwapSettings(
        defaults.deadline(),
        1,
        defaults.transferTurns(),
        defaults.turnDuration(),
        defaults.heartbeatInterval(),
        defaults.serverTimeout(),
        Duration.ofMillis(GRACE_MILLIS),
        defaults.stragglerTimeout(),
        defaults.settleTime(),
        defaults.drainTime());
  }
}

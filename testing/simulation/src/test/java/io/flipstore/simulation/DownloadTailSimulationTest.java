package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.SwapSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Twenty tables swap at once on servers that share machines of uneven speed. Each server downloads
 * 1 GB, in about a minute at the median. {@code -Dsimulation.serverCount} and {@code
 * -Dsimulation.seedCount} enlarge it, and it prints the figures of each run.
 */
class DownloadTailSimulationTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int TABLE_COUNT = 20;
  private static final int SERVERS_PER_MACHINE = 5;
  private static final int SLOW_MACHINE_INTERVAL = 15;
  private static final long SERVER_BYTES = 1_000_000_000;
  private static final long MEDIAN_BYTES_PER_SECOND = SERVER_BYTES / 60;
  private static final long MAX_PARTITION_BYTES = 48 << 20;
  private static final long STEP_MILLIS = 500;
  private static final long STALL_MILLIS = 21_000;

  private final int serverCount = Integer.getInteger("simulation.serverCount", 75);
  private final Map<SimulatedServer, Long> downloadedBytesByServer = new HashMap<>();
  private final Map<SimulatedServer, Long> finishMillisByServer = new HashMap<>();
  private final List<Machine> machines = new ArrayList<>();
  private SimulatedCluster cluster;
  private long startMillis;

  /** Its downloading servers share its speed. One of them gets at most two servers' shares. */
  private record Machine(List<SimulatedServer> servers, double speed, long stallStartMillis) {}

  @ParameterizedTest
  @CsvSource({"1, false", "0.5, false", "0.2, false", "0.5, true"})
  void lastServerFinishesSoonAfterMostOthers(double slowSpeed, boolean hasStalls) {
    LongStream.rangeClosed(1, Long.getLong("simulation.seedCount", 1))
        .forEach(seed -> measureSwap(seed, slowSpeed, hasStalls));
  }

  @Test
  void slowStartOfHalfOfTheServersMovesFewPartitions() {
    startCluster(/* seed= */ 1, /* slowSpeed= */ 1, /* hasStalls= */ false);
    cluster.transferBytesPerSecond = 1L << 40;
    swapTables(1);
    cluster.transferBytesPerSecond = MEDIAN_BYTES_PER_SECOND;
    cluster.scheduler.runFor(10_000);
    long neededBytes = cluster.getDownloadedBytes();
    long resumeMillis = cluster.getNowMillis() + 14_000;
    cluster.scheduler.scheduleRepeatedly(
        () -> STEP_MILLIS,
        () -> {
          for (int index = 0; index < serverCount; index += 2) {
            cluster.servers.get(index).downloadRateFactor =
                cluster.getNowMillis() < resumeMillis ? 0 : 1;
          }
        });
    cluster.scheduler.runFor(STEP_MILLIS);

    swapTables(2);
    cluster.scheduler.runFor(6 * ScenarioFixture.MINUTE_MILLIS);

    assertThat((double) cluster.getDownloadedBytes() / neededBytes - 1).isLessThan(1.03);
  }

  @Test
  void serversThatFinishSoonAfterASlowStartTakeOverFromASlowServer() {
    startCluster(/* seed= */ 1, /* slowSpeed= */ 1, /* hasStalls= */ false);
    cluster.transferBytesPerSecond = 1L << 40;
    swapTables(1);
    cluster.transferBytesPerSecond = SERVER_BYTES / 2;
    cluster.scheduler.runFor(10_000);
    startMillis = cluster.getNowMillis();
    List<SimulatedServer> fastServers = cluster.servers.subList(1, serverCount);
    cluster.servers.getFirst().downloadRateFactor = 0.005;
    fastServers.forEach(server -> server.downloadRateFactor = 0);
    cluster.scheduler.scheduleOnce(
        12_000, () -> fastServers.forEach(server -> server.downloadRateFactor = 1));

    swapTables(2);

    assertThat(cluster.getNowMillis() - startMillis).isLessThan(60_000);
  }

  private void measureSwap(long seed, double slowSpeed, boolean hasStalls) {
    startCluster(seed, slowSpeed, hasStalls);
    cluster.transferBytesPerSecond = 1L << 40;
    swapTables(1);
    cluster.transferBytesPerSecond = MEDIAN_BYTES_PER_SECOND;
    cluster.scheduler.runFor(10_000);
    double initialBalance = measureBalance();
    long neededBytes = cluster.getDownloadedBytes();
    startMillis = cluster.getNowMillis();
    cluster.scheduler.scheduleRepeatedly(() -> STEP_MILLIS, this::updateSpeeds);

    swapTables(2);

    long liveMillis = cluster.getNowMillis() - startMillis;
    List<Long> finishMillis = finishMillisByServer.values().stream().sorted().toList();
    long percentileMillis = finishMillis.get(Math.ceilDiv(9 * serverCount, 10) - 1);
    double swapByteRatio = (double) cluster.getDownloadedBytes() / neededBytes - 1;
    cluster.scheduler.runFor(6 * ScenarioFixture.MINUTE_MILLIS);
    double totalByteRatio = (double) cluster.getDownloadedBytes() / neededBytes - 1;
    System.out.printf(
        "slow speed %.1f, stalls %b, seed %d: half %d ms, 90%% %d ms, last %d ms, live %d ms; bytes over the need %.3f, with later moves %.3f; fullest server over the mean %.3f, then %.3f%n",
        slowSpeed,
        hasStalls,
        seed,
        finishMillis.get(serverCount / 2),
        percentileMillis,
        finishMillis.getLast(),
        liveMillis,
        swapByteRatio,
        totalByteRatio,
        initialBalance,
        measureBalance());
    assertThat(finishMillis.getLast()).isLessThan(percentileMillis * 115 / 100);
    assertThat(liveMillis).isLessThan(finishMillis.getLast() + 10_000);
    assertThat(totalByteRatio).isLessThan(1.12);
    assertThat(measureBalance()).isLessThan(1.15);
  }

  private void startCluster(long seed, double slowSpeed, boolean hasStalls) {
    SwapSettings defaults = SwapSettings.DEFAULTS;
    cluster =
        new SimulatedCluster(
            seed,
            new SwapSettings(
                defaults.deadline(),
                1,
                defaults.transferTurns(),
                defaults.turnDuration(),
                defaults.heartbeatInterval(),
                defaults.serverTimeout(),
                defaults.repairGracePeriod(),
                defaults.stragglerTimeout(),
                defaults.settleTime(),
                defaults.drainTime()),
            STEP_MILLIS);
    machines.clear();
    downloadedBytesByServer.clear();
    finishMillisByServer.clear();
    for (int index = 0; index < serverCount / SERVERS_PER_MACHINE; index++) {
      String zone = ZONES.get(index % ZONES.size());
      boolean isSlow = index % SLOW_MACHINE_INTERVAL == 0;
      machines.add(
          new Machine(
              IntStream.range(0, SERVERS_PER_MACHINE)
                  .mapToObj(_ -> cluster.addServer(zone))
                  .toList(),
              isSlow ? slowSpeed : Math.exp(cluster.random.nextDouble(-0.3, 0.3)),
              hasStalls && index % SLOW_MACHINE_INTERVAL == 3
                  ? cluster.random.nextLong(30_000)
                  : Long.MAX_VALUE));
    }
    cluster.scheduler.runFor(3_000);
  }

  private void swapTables(long version) {
    for (int index = 0; index < TABLE_COUNT; index++) {
      BuildDescription build = createBuild(index);
      cluster.requestPublish(
          new PublishRequest(
                  "table-" + index, build.buildId(), false, cluster.createIdempotencyKey(), null)
              .toDatasetRequest());
    }
    for (int index = 0; index < TABLE_COUNT; index++) {
      assertThat(cluster.waitForOutcome("table-" + index, version).outcome())
          .isEqualTo(SwapOutcome.LIVE);
    }
  }

  /** Sizes fall linearly. */
  private BuildDescription createBuild(int tableIndex) {
    long zoneBytes = SERVER_BYTES * serverCount / ZONES.size();
    long sizeBytes = zoneBytes / (TABLE_COUNT * (TABLE_COUNT + 1) / 2) * (TABLE_COUNT - tableIndex);
    int partitionCount = 2 * Integer.highestOneBit((int) (sizeBytes / MAX_PARTITION_BYTES));
    return cluster.blobStore.createBuild(
        cluster.random, partitionCount, sizeBytes / partitionCount);
  }

  private void updateSpeeds() {
    long elapsedMillis = cluster.getNowMillis() - startMillis;
    for (Machine machine : machines) {
      int activeCount = 0;
      for (SimulatedServer server : machine.servers) {
        Long previousBytes = downloadedBytesByServer.put(server, server.disk.downloadedBytes);
        if (previousBytes != null && previousBytes < server.disk.downloadedBytes) {
          finishMillisByServer.put(server, elapsedMillis);
          activeCount++;
        }
      }
      double share = Math.min(2, (double) SERVERS_PER_MACHINE / activeCount);
      for (SimulatedServer server : machine.servers) {
        server.downloadRateFactor = machine.speed * share * cluster.random.nextDouble(0.5, 1.5);
      }
      if (elapsedMillis >= machine.stallStartMillis
          && elapsedMillis - machine.stallStartMillis < STALL_MILLIS) {
        machine.servers.forEach(server -> server.downloadRateFactor = 0);
      }
    }
  }

  private double measureBalance() {
    LongSummaryStatistics bytes =
        cluster.servers.stream()
            .mapToLong(server ->
                cluster.committedRouting.tables().values().stream()
                    .map(table -> table.versions().getLast().buildId())
                    .mapToLong(id -> server.disk.getSizeBytes(id, server.disk.getPartitions(id)))
                    .sum())
            .summaryStatistics();
    return bytes.getMax() / bytes.getAverage();
  }
}

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.format.PartitionCounts;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.Json;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/**
 * Places 20 tables of 20 TB in all, swaps the largest, and adds and removes a server. It asserts
 * balance and data movement, and prints timings. {@code simulation.serverCount} sets the fleet
 * size.
 */
class ScaleSimulationTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int TABLE_COUNT = 20;
  private static final long TOTAL_BYTES = 20_000_000_000_000L;
  private static final long TRANSFER_BYTES_PER_SECOND = 160_000_000;
  private static final long UNLIMITED_BYTES_PER_SECOND = 1L << 40;

  private final int serverCount = Integer.getInteger("simulation.serverCount", 300);
  private final SimulatedCluster cluster = new SimulatedCluster(1, SwapSettings.DEFAULTS, 1_000);
  private final RoutingLog routingLog = new RoutingLog();
  private long deltaBytes;

  @Test
  void balancesBytesAndMovesLittleData() {
    cluster.commitListeners.add(this::countDeltaBytes);
    for (int index = 0; index < serverCount; index++) {
      cluster.addServer(ZONES.get(index % ZONES.size()));
    }
    loadTables();
    assertThat(measureBalance("initial")).isLessThan(1.10);
    assertThat(measureJoin()).isBetween(0.7, 1.5);
    assertThat(measureLeave()).isBetween(1.0, 1.5);
    assertThat(measureBalance("after the join and the leave")).isLessThan(1.10);
    measureSwap();
    measureFailover();
  }

  private void loadTables() {
    cluster.transferBytesPerSecond = UNLIMITED_BYTES_PER_SECOND;
    for (int index = 0; index < TABLE_COUNT; index++) {
      cluster.startSwap("table-" + index, createBuild(index));
    }
    for (int index = 0; index < TABLE_COUNT; index++) {
      assertThat(cluster.waitForOutcome("table-" + index, 1).outcome()).isEqualTo(SwapOutcome.LIVE);
    }
    waitUntilIdle();
  }

  /** Sizes fall linearly from 1.9 TB to 0.1 TB. */
  private BuildDescription createBuild(int tableIndex) {
    long sizeBytes =
        TOTAL_BYTES / (TABLE_COUNT * (TABLE_COUNT + 1) / 2) * (TABLE_COUNT - tableIndex);
    int partitionCount = PartitionCounts.chooseCount(sizeBytes, sizeBytes / 50);
    return cluster.blobStore.createBuild(
        cluster.random, partitionCount, sizeBytes / partitionCount);
  }

  private double measureBalance(String phase) {
    LongSummaryStatistics bytes =
        cluster.servers.stream()
            .filter(server -> server.isUp)
            .mapToLong(server -> server.disk.getUsedBytes())
            .summaryStatistics();
    return printNumber(
        "fullest server over the mean, " + phase, bytes.getMax() / bytes.getAverage());
  }

  private double measureJoin() {
    long bytesBefore = cluster.getDownloadedBytes();
    SimulatedServer added = cluster.addServer("a");
    waitUntilIdle();
    int group = cluster.getReconciler().getServerStatus(added.id).group();
    long groupSize =
        cluster.committedRouting.servers().values().stream()
            .filter(server -> server.zone().equals("a") && server.group() == group)
            .count();
    return printNumber(
        "bytes moved over the minimum, join",
        (double) (cluster.getDownloadedBytes() - bytesBefore) * groupSize / TOTAL_BYTES);
  }

  private double measureLeave() {
    long bytesBefore = cluster.getDownloadedBytes();
    SimulatedServer removed = cluster.servers.get(1);
    long heldBytes = removed.disk.getUsedBytes();
    cluster.getReconciler().drainServer(removed.id);
    waitUntilIdle();
    cluster.getReconciler().decommissionServer(removed.id);
    removed.killProcess();
    return printNumber(
        "bytes moved over the minimum, leave",
        (double) (cluster.getDownloadedBytes() - bytesBefore) / heldBytes);
  }

  private void measureSwap() {
    cluster.transferBytesPerSecond = TRANSFER_BYTES_PER_SECOND;
    cluster.scheduler.runFor(3_000);
    SimulatedLeader leader = cluster.leader;
    leader.tickNanos = new LongSummaryStatistics();
    leader.heartbeatNanos = 0;
    leader.heartbeatCount = 0;
    deltaBytes = 0;
    long bytesBefore = cluster.getDownloadedBytes();
    long startMillis = cluster.getNowMillis();
    BuildDescription build = createBuild(0);
    long startNanos = System.nanoTime();
    PublishResult result =
        cluster.requestPublish(
            PublishRequest.create("table-0", build.buildId()).toDatasetRequest());
    printNumber("publish decision, ms", (System.nanoTime() - startNanos) / 1e6);

    assertThat(cluster.waitForOutcome("table-0", result.version()).outcome())
        .isEqualTo(SwapOutcome.LIVE);

    printFigure(
        "swap of the largest table, simulated s (estimated)",
        (cluster.getNowMillis() - startMillis) / 1000
            + " ("
            + result.estimatedMillis() / 1000
            + ")");
    printNumber("tick during the swap, mean ms", leader.tickNanos.getAverage() / 1e6);
    printNumber("tick during the swap, max ms", leader.tickNanos.getMax() / 1e6);
    printNumber(
        "heartbeat with its response, mean us",
        leader.heartbeatNanos / 1e3 / leader.heartbeatCount);
    printFigure("routing deltas per server and swap", ByteSize.format(deltaBytes));
    printFigure(
        "routing snapshot", ByteSize.format(routingLog.getUpdatesSince(0).getFirst().length));
    printFigure(
        "durable state as JSON", ByteSize.format(Json.toBytes(cluster.committedState).length));
    waitUntilIdle();
    assertThat(
            printNumber(
                "bytes downloaded over the build's replicas",
                (double) (cluster.getDownloadedBytes() - bytesBefore) / result.requiredBytes()))
        .isBetween(1.0, 1.05);
  }

  private void measureFailover() {
    Routing before = cluster.committedRouting;
    long startNanos = System.nanoTime();
    cluster.electLeader();
    printNumber("loading the state in a new leader, ms", (System.nanoTime() - startNanos) / 1e6);
    cluster.scheduler.runFor(15_000);
    assertThat(cluster.committedRouting.withRevision(before.revision()).equals(before))
        .as("a failover leaves the routing unchanged")
        .isTrue();
    startNanos = System.nanoTime();
    assertThat(cluster.getReconciler().getStatus().isRepairSuspended()).isFalse();
    printNumber("status, ms", (System.nanoTime() - startNanos) / 1e6);
  }

  private void waitUntilIdle() {
    long revision;
    do {
      revision = cluster.committedRouting.revision();
      cluster.scheduler.runFor(8_000);
    } while (revision != cluster.committedRouting.revision());
  }

  private void countDeltaBytes(Routing routing) {
    long previousRevision = routingLog.getRouting().revision();
    routingLog.publish(routing);
    routingLog.getUpdatesSince(previousRevision).forEach(update -> deltaBytes += update.length);
  }

  private double printNumber(String name, double value) {
    printFigure(name, String.format(Locale.ROOT, "%.3f", value));
    return value;
  }

  private void printFigure(String name, String value) {
    System.out.println(serverCount + " servers: " + name + ": " + value);
  }
}

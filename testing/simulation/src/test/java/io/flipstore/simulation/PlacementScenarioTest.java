package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.ZoneCoverage;
import io.flipstore.adminapi.status.ZoneStatus;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.reconciler.BuildDescription;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementScenarioTest extends ScenarioFixture {
  private static final int PARTITION_COUNT = 120;

  @BeforeEach
  void loadTable() {
    cluster.addServers(List.of("a"), 6);
    cluster.scheduler.runFor(3_000);
    swapTo(createBuild());
  }

  @Test
  void nextBuildStaysOnTheHoldersOfItsPredecessor() {
    assertSwapKeepsHolders();
    assertSwapKeepsHolders();
  }

  @Test
  void nextBuildFollowsARepair() {
    List<Set<Integer>> initialHolders = getHolders();
    getGroup("a", 0).getFirst().killProcess();
    cluster.scheduler.runFor(3 * MINUTE_MILLIS);

    assertThat(getHolders()).isNotEqualTo(initialHolders);
    assertSwapKeepsHolders();
  }

  @Test
  void nextBuildFollowsRebalancingAndAFailover() {
    List<Set<Integer>> initialHolders = getHolders();
    cluster.addServers(ZONES, 3);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    cluster.electLeader();

    assertThat(getHolders()).isNotEqualTo(initialHolders);
    assertSwapKeepsHolders();
  }

  @Test
  void lostServerIsRebuiltByItsWholeGroupAtOnce() {
    List<SimulatedServer> group = getGroup("a", 0);
    group.getFirst().killProcess();
    cluster.scheduler.runUntil(() -> getPendingBytes(group.getLast()) > 0, 3 * MINUTE_MILLIS, 50);

    long evenBytes = group.getFirst().disk.getUsedBytes() / 4;
    assertThat(group.subList(1, 5))
        .extracting(this::getPendingBytes)
        .allSatisfy(bytes -> assertThat(bytes).isBetween(evenBytes * 9 / 10, evenBytes * 11 / 10));
  }

  @Test
  void massTimeoutsDuringASwapMoveNoPartitionUntilTheServersAreLost() {
    cluster.addServers(List.of("a"), 30);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    List<SimulatedServer> overloaded = getServersOfZone("a").subList(0, 12);
    overloaded.forEach(
        server -> server.pauseEndMillis = cluster.getNowMillis() + 60 * MINUTE_MILLIS);
    long version = cluster.startSwap(TABLE, createBuild());
    cluster.scheduler.runFor(1_000);
    List<Set<Integer>> holders = getHolders();
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(getHolders()).isEqualTo(holders);
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @Test
  void zoneThatLosesAWholeGroupFormsItAgain() {
    getGroup("a", 0).forEach(this::removeServer);
    cluster.electLeader();
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);

    assertTwoReplicasInEveryZone();
    assertThat(getGroup("a", 0)).hasSize(2);
    assertThat(getMissingCopyCounts()).containsExactly(0, 0, 0);
  }

  @Test
  void replacingEitherOfTwoServersKeepsBothCopies() {
    removeServer(getGroup("b", 0).getFirst());
    removeServer(getGroup("b", 1).getFirst());
    for (int group = 0; group < 2; group++) {
      SimulatedServer replaced = getGroup("b", group).getFirst();
      cluster.addServer("b");
      cluster.scheduler.runFor(MINUTE_MILLIS);
      removeServer(replaced);
      cluster.scheduler.runFor(2 * MINUTE_MILLIS);

      assertTwoReplicasInEveryZone();
    }
  }

  @Test
  void zoneWithOneServerReportsItsMissingCopyUnderEveryLeader() {
    getServersOfZone("b").subList(0, 3).forEach(this::removeServer);
    cluster.electLeader();
    cluster.scheduler.runFor(5 * MINUTE_MILLIS);

    assertThat(getTableStatus().coverage())
        .extracting(ZoneCoverage::minReplicaCount)
        .containsExactly(2, 1, 2);
    assertThat(getMissingCopyCounts()).containsExactly(0, 1, 0);
  }

  private BuildDescription createBuild() {
    return cluster.blobStore.createBuild(cluster.random, PARTITION_COUNT, 10_000_000);
  }

  private void assertSwapKeepsHolders() {
    List<Set<Integer>> holders = getHolders();
    swapTo(createBuild());
    assertThat(getHolders()).isEqualTo(holders);
  }

  private List<Set<Integer>> getHolders() {
    return cluster.committedRouting.tables().get(TABLE).versions().getLast().partitions().stream()
        .map(replicas -> replicas.stream().map(Replica::serverNumber).collect(Collectors.toSet()))
        .toList();
  }

  private List<SimulatedServer> getGroup(String zone, int group) {
    return cluster.committedRouting.servers().values().stream()
        .filter(server -> server.zone().equals(zone) && server.group() == group)
        .map(server -> cluster.serversByAddress.get(server.lookupAddress()))
        .toList();
  }

  private void removeServer(SimulatedServer server) {
    getReconciler().drainServer(server.id);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    getReconciler().decommissionServer(server.id);
    cluster.scheduler.runFor(1_000);
  }

  private long getPendingBytes(SimulatedServer server) {
    return getReconciler().getServerStatus(server.id).pendingBytes();
  }

  private List<Integer> getMissingCopyCounts() {
    return getReconciler().getStatus().zones().stream().map(ZoneStatus::missingCopyCount).toList();
  }
}

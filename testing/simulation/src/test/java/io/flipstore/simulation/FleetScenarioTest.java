package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionTimings;
import io.flipstore.adminapi.status.ZoneCoverage;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.reconciler.HistoryGaps;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FleetScenarioTest extends ScenarioFixture {
  @Test
  void routingKeepsAcceptsDatagramsUntilTheServerReportsOtherwise() {
    swapTo(createSmallBuild());
    SimulatedServer server = cluster.servers.getFirst();
    Set<String> tcpServerIds = new HashSet<>();
    cluster.commitListeners.add(routing ->
        routing.servers().values().stream()
            .filter(info -> !info.fields().getValue(ServerInfo.ACCEPTS_DATAGRAMS))
            .forEach(info -> tcpServerIds.add(info.id())));

    restartAllProcesses();
    cluster.scheduler.runFor(20_000);
    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(20_000);
    assertThat(tcpServerIds).isEmpty();

    server.acceptsDatagrams = false;
    cluster.scheduler.runFor(3_000);
    assertThat(tcpServerIds).containsExactly(server.id);
  }

  private SimulatedServer server;
  private long initialDownloadedBytes;

  @BeforeEach
  void loadTable() {
    swapTo(createLargeBuild(5));
    server = cluster.servers.getFirst();
    initialDownloadedBytes = cluster.getDownloadedBytes();
  }

  @Test
  void serverThatReturnsWithinTheGracePeriodKeepsItsFiles() {
    server.killProcess();
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getHealth(server)).isEqualTo(ServerHealth.UNAVAILABLE);

    server.startProcess();
    cluster.scheduler.runFor(2_000);

    assertTwoReplicasInEveryZone();
    assertThat(getMovedBytes()).isZero();
  }

  @Test
  void newLeaderRepairsAPartitionWhoseCopiesFailedWithItsPredecessor() {
    findZoneReplicasOfFirstPartition().forEach(SimulatedServer::killProcess);
    cluster.electLeader();

    cluster.scheduler.runFor(30_000);

    assertThat(getTableStatus().coverage())
        .extracting(ZoneCoverage::minReplicaCount)
        .containsExactly(1, 2, 2);
  }

  @Test
  void partitionWithNoCopyInItsZoneGetsOneBeforeTheGracePeriodEnds() {
    findZoneReplicasOfFirstPartition().forEach(SimulatedServer::killProcess);
    cluster.scheduler.runFor(6_000);
    ZoneCoverage coverage = getTableStatus().coverage().getFirst();
    int missingCount = coverage.partitionCount() - coverage.coveredPartitionCount();
    assertThat(missingCount).isPositive();

    cluster.scheduler.runFor(20_000);

    assertThat(getTableStatus().coverage())
        .extracting(ZoneCoverage::minReplicaCount)
        .containsExactly(1, 2, 2);
    long partitionBytes = initialDownloadedBytes / 6 / coverage.partitionCount();
    assertThat(getMovedBytes()).isCloseTo(missingCount * partitionBytes, withinPercentage(10));
  }

  @Test
  void orderlyRestartOfBothCopiesMovesNoData() {
    List<SimulatedServer> restarted = findZoneReplicasOfFirstPartition();
    restarted.forEach(stopping -> stopping.isStopping = true);
    cluster.scheduler.runFor(1_000);
    restarted.forEach(SimulatedServer::killProcess);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getTableStatus().coverage().getFirst().minReplicaCount()).isZero();
    restarted.forEach(SimulatedServer::startProcess);
    cluster.scheduler.runFor(2_000);

    assertTwoReplicasInEveryZone();
    assertThat(getMovedBytes()).isZero();
  }

  @Test
  void lastServersToReturnFromAZoneOutageKeepTheirGracePeriod() {
    List<SimulatedServer> late = findZoneReplicasOfFirstPartition();
    getServersOfZone("a").forEach(SimulatedServer::killProcess);
    cluster.scheduler.runFor(20_000);
    getServersOfZone("a").stream()
        .filter(stopped -> !late.contains(stopped))
        .forEach(SimulatedServer::startProcess);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    late.forEach(SimulatedServer::startProcess);
    cluster.scheduler.runFor(2_000);

    assertTwoReplicasInEveryZone();
    assertThat(getMovedBytes()).isZero();
  }

  @Test
  void newLeaderReportsNoCoverageUntilItKnowsIt() {
    getServersOfZone("c").forEach(SimulatedServer::killProcess);
    cluster.electLeader();
    assertThat(getTableStatus().coverage()).isEmpty();
    for (int step = 0; step < 90; step++) {
      cluster.scheduler.runFor(100);
      assertThat(getTableStatus().coverage()).allMatch(zone -> zone.minReplicaCount() == 2);
    }

    cluster.scheduler.runFor(2_000);

    assertThat(getTableStatus().coverage())
        .extracting(ZoneCoverage::minReplicaCount)
        .containsExactly(2, 2, 0);
  }

  @Test
  void estimateOfSlowDownloadsEndsAtTheDeadline() {
    cluster.servers.forEach(slow -> slow.downloadRateFactor = 0.0001);
    long version = cluster.startSwap(TABLE, createLargeBuild(60));
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);

    VersionTimings timings = getReconciler().getVersionStatus(TABLE, version).timings();

    assertThat(timings.estimatedRemainingMillis())
        .isPositive()
        .isEqualTo(timings.deadlineRemainingMillis());
  }

  @Test
  void downloadsOfALargeFleetCauseTwoRevisionsASecond() {
    cluster.addServers(ZONES, 330);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    cluster.startSwap(
        TABLE, cluster.blobStore.createBuild(cluster.random, 4096, cluster.transferBytesPerSecond));
    cluster.scheduler.runFor(5_000);
    long startRevision = cluster.committedRouting.revision();

    cluster.scheduler.runFor(10_000);

    assertThat(cluster.committedRouting.revision() - startRevision).isBetween(10L, 21L);
  }

  @Test
  void lostServerIsRepairedFromPeersWhileTheBlobStoreIsDown() {
    cluster.blobStore.isDown = true;
    server.killProcess();

    cluster.scheduler.runFor(3 * MINUTE_MILLIS);

    assertThat(getHealth(server)).isEqualTo(ServerHealth.LOST);
    assertTwoReplicasInEveryZone();
    assertThat(getMovedBytes()).isEqualTo(server.disk.getUsedBytes());
  }

  @Test
  void partitionThatNoReplicaCanDownloadGetsNoCandidate() {
    cluster.startSwap(TABLE, createCorruptBuild());

    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(getReconciler().getStatus().servers()).anyMatch(status -> status.isStraggler());
    assertThat(
            getReconciler()
                .getRouting()
                .tables()
                .get(TABLE)
                .versions()
                .getLast()
                .partitions()
                .getFirst())
        .hasSize(6)
        .noneMatch(replica -> replica.isReady());
  }

  @Test
  void newServerTakesItsShareAndNothingElseMoves() {
    long fairShareBytes = initialDownloadedBytes / 6 / 3;
    SimulatedServer added = cluster.addServer("b");

    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(added.disk.getUsedBytes())
        .isEqualTo(getMovedBytes())
        .isBetween(fairShareBytes * 85 / 100, fairShareBytes * 102 / 100);
  }

  @Test
  void newServerWhoseFirstDownloadStallsTakesItsShareSoonAfter() {
    long fairShareBytes = initialDownloadedBytes / 6 / 3;
    SimulatedServer added = cluster.addServer("b");
    added.downloadRateFactor = 0;
    cluster.scheduler.runFor(MINUTE_MILLIS / 2);
    assertThat(getReconciler().getStatus().events())
        .anyMatch(event -> event.message().contains(added.id + " is a straggler"));

    added.downloadRateFactor = 1;
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);

    assertThat(added.disk.getUsedBytes()).isGreaterThan(fairShareBytes * 85 / 100);
  }

  @Test
  void newZoneGetsCopiesWithoutAPublish() {
    cluster.addServers(List.of("d"), 4);

    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(getTableStatus().coverage())
        .extracting(ZoneCoverage::minReplicaCount)
        .containsExactly(2, 2, 2, 2);
    assertThat(getMovedBytes()).isEqualTo(initialDownloadedBytes / 3);
  }

  @Test
  void leaderThatHearsFromFewServersDeclaresNoneDead() {
    Routing before = cluster.committedRouting;
    cluster.servers.stream().skip(3).forEach(server -> server.dropsRequests = true);

    cluster.scheduler.runFor(5 * MINUTE_MILLIS);
    assertThat(getReconciler().getStatus().isRepairSuspended()).isTrue();
    cluster.servers.forEach(server -> server.dropsRequests = false);
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(cluster.committedRouting).isEqualTo(before);
  }

  @Test
  void slowRestartOfEverythingMovesNoData() {
    cluster.servers.forEach(SimulatedServer::killProcess);
    cluster.electLeader();

    for (SimulatedServer stopped : cluster.servers) {
      cluster.scheduler.runFor(8_000);
      stopped.startProcess();
    }
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertTwoReplicasInEveryZone();
    assertThat(getMovedBytes()).isZero();
  }

  @Test
  void secondProcessGetsAnIdentityOnlyAfterTheFirstBecomesUnresponsive() {
    SimulatedServer duplicate = cluster.addServer(server.id, server.zone);
    cluster.scheduler.runFor(20_000);
    assertThat(duplicate.rejection).contains("is in use by the process at " + server.address);

    server.pauseEndMillis = cluster.getNowMillis() + 20_000;
    cluster.scheduler.runFor(30_000);

    assertThat(duplicate.rejection).isNull();
    assertThat(server.rejection).contains("is in use by the process at " + duplicate.address);
  }

  @Test
  void lateHeartbeatOfAKilledProcessDoesNotDisplaceItsSuccessor() {
    Heartbeat lateHeartbeat = server.createHeartbeat(Long.MAX_VALUE);
    server.killProcess();
    cluster.electLeader();
    server.startProcess();
    cluster.scheduler.runFor(10_000);

    getReconciler().processHeartbeat(lateHeartbeat);

    assertThat(cluster.scheduler.runUntil(() -> server.rejection != null, 3_000, 100)).isFalse();
    assertTwoReplicasInEveryZone();
  }

  @Test
  void drainRefusesToTakeTheLastCopyOfAZone() {
    List<SimulatedServer> zone = getServersOfZone("a");
    for (SimulatedServer drained : zone.subList(0, 3)) {
      assertThatThrownBy(() -> getReconciler().decommissionServer(drained.id))
          .hasMessageContaining("still serving");
      getReconciler().drainServer(drained.id);
      assertThat(
              cluster.scheduler.runUntil(
                  () -> getHealth(drained) == ServerHealth.DRAINED, MINUTE_MILLIS, 100))
          .isTrue();
      getReconciler().decommissionServer(drained.id);
      cluster.scheduler.runFor(2_000);
      assertThat(drained.rejection).contains("decommissioned");
    }

    assertThatThrownBy(() -> getReconciler().drainServer(zone.getLast().id))
        .hasMessageContaining("without a replica in zone 'a'");
  }

  @Test
  void serversThatAreDrainedTogetherMoveEachByteOnce() {
    cluster.addServers(List.of("a"), 8);
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);
    List<SimulatedServer> leaving = getServersOfZone("a").subList(0, 6);
    long heldBytes = leaving.stream().mapToLong(drained -> drained.disk.getUsedBytes()).sum();
    long startBytes = cluster.getDownloadedBytes();

    getReconciler().drainServers(leaving.stream().map(drained -> drained.id).toList());
    cluster.scheduler.runFor(5 * MINUTE_MILLIS);

    assertThat(leaving).extracting(this::getHealth).containsOnly(ServerHealth.DRAINED);
    assertThat(cluster.getDownloadedBytes() - startBytes).isPositive().isEqualTo(heldBytes);
    assertTwoReplicasInEveryZone();
  }

  @Test
  void drainOfSeveralServersChangesNothingIfItIsRefused() {
    List<String> zoneIds = getServersOfZone("b").stream().map(drained -> drained.id).toList();

    assertThatThrownBy(() -> getReconciler().drainServers(zoneIds))
        .hasMessageContaining("without a replica in zone 'b'");
    assertThatThrownBy(() -> getReconciler().drainServers(List.of(server.id, "unknown")))
        .hasMessageContaining("unknown");

    assertThat(cluster.servers).extracting(this::getHealth).containsOnly(ServerHealth.SERVING);
  }

  @Test
  void drainRightAfterAFailoverIsRetryable() {
    cluster.electLeader();

    assertThatThrownBy(() -> getReconciler().drainServer(server.id))
        .hasFieldOrPropertyWithValue("code", AdminException.Code.UNAVAILABLE);
  }

  @Test
  void undrainedServerGetsItsShareBack() {
    getReconciler().drainServer(server.id);
    cluster.scheduler.runFor(30_000);
    assertThat(server.disk.getUsedBytes()).isZero();

    getReconciler().undrainServer(server.id);
    cluster.scheduler.runFor(30_000);

    assertThat(server.disk.getUsedBytes()).isGreaterThan(initialDownloadedBytes / 12 * 85 / 100);
  }

  @Test
  void restoreKeepsFilesAndSkipsVersionNumbers() {
    cluster.restoreFromWitnesses();

    assertThat(
            assertOutcome(HistoryGaps.RESTORE_SKIPPED_VERSION_COUNT + 2, SwapOutcome.LIVE).kind())
        .isEqualTo(VersionKind.RESTORE);
    assertTwoReplicasInEveryZone();
    assertThat(getMovedBytes()).isZero();
  }

  /** Returns the two servers of zone a that hold partition 0. */
  private List<SimulatedServer> findZoneReplicasOfFirstPartition() {
    Routing routing = cluster.committedRouting;
    return routing.tables().get(TABLE).versions().getLast().partitions().getFirst().stream()
        .map(replica -> cluster.getServer(routing, replica))
        .filter(holder -> holder.zone.equals("a"))
        .toList();
  }

  private ServerHealth getHealth(SimulatedServer subject) {
    return getReconciler().getServerStatus(subject.id).health();
  }

  private long getMovedBytes() {
    return cluster.getDownloadedBytes() - initialDownloadedBytes;
  }
}

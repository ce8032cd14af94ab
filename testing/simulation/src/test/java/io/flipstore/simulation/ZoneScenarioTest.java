package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.adminapi.status.ZoneStatus;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones that join, leave and are replaced. */
class ZoneScenarioTest extends ScenarioFixture {
  @BeforeEach
  void publishTable() {
    swapTo(createSmallBuild());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mistypedZoneDelaysNoPublishAndCanBeRemoved(boolean hasDiskSpace) {
    SimulatedServer server = cluster.addServer("0");
    server.downloadRateFactor = 0;
    server.disk.capacityBytes = hasDiskSpace ? 1L << 40 : 100;
    cluster.scheduler.runFor(5_000);

    assertThat(swapTo(createSmallBuild())).isLessThan(5_000);

    assertThat(findZone("0").state()).isEqualTo(ZoneState.FILLING);
    assertThat(findZone("0").waitReason()).contains(hasDiskSpace ? "0 of 4" : "disk space");
    assertThat(getServerStates("0")).containsOnly(ServerState.DRAINING);
    assertThat(getReconciler().getStatus().featureLevel()).isZero();
    getReconciler().removeZone("0");
    waitUntilRemoved("0");
  }

  @Test
  void newZoneReportsNoLackOfDiskSpaceWhileItsServersJoin() {
    for (int index = 0; index < 5; index++) {
      cluster.addServer("d");
      cluster.scheduler.runFor(1_000);
    }

    assertThat(findZone("d").waitReason()).isEqualTo("waiting for servers to finish joining");
  }

  @Test
  void newZoneBecomesActiveOnceItCoversEveryTable() {
    cluster.waitForOutcome("large", cluster.startSwap("large", createLargeBuild(30)));
    cluster.addServers(List.of("d"), 2);
    cluster.scheduler.runFor(20_000);
    cluster.electLeader();
    cluster.scheduler.runFor(5_000);
    assertThat(findZone("d").state()).isEqualTo(ZoneState.FILLING);

    cluster.scheduler.runFor(5 * MINUTE_MILLIS);

    assertThat(findZone("d").state()).isEqualTo(ZoneState.ACTIVE);
    assertThat(getServerStates("d")).containsOnly(ServerState.SERVING);
    assertThat(getReconciler().getTableStatus("large").coverage())
        .hasSize(4)
        .allMatch(coverage -> coverage.minReplicaCount() > 0);
  }

  @Test
  void fullFillingZoneEvictsNoRollbackTargetOfTheOthers() {
    SimulatedServer server = cluster.addServer("d");
    server.downloadRateFactor = 0;
    server.disk.capacityBytes = 9_000;
    cluster.scheduler.runFor(5_000);
    long retained = getTableStatus().versions().getLast().version();
    swapTo(createSmallBuild());

    cluster.waitForOutcome("other", cluster.startSwap("other", createSmallBuild()));
    server.downloadRateFactor = 1;
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(findZone("d").state()).isEqualTo(ZoneState.ACTIVE);
    assertThat(getReconciler().getVersionStatus(TABLE, retained).stage())
        .isEqualTo(VersionState.RETAINED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalMovesClientsAndThenReleasesServersAlsoAfterARestore(boolean isRestored) {
    cluster.blobStore.isDown = isRestored;
    getReconciler().removeZone("c");
    cluster.scheduler.runFor(3_000);
    assertThat(getServerStates("c")).containsOnly(ServerState.DRAINING);
    assertThat(getServersOfZone("c")).allMatch(SimulatedServer::hasLease);
    SimulatedServer lateServer = cluster.addServer("c");
    cluster.scheduler.runFor(2_000);
    assertThat(lateServer.rejection).contains("is being removed");
    lateServer.killProcess();
    if (isRestored) {
      cluster.blobStore.isDown = false;
      cluster.restoreFromWitnesses();
    }

    waitUntilRemoved("c");

    assertThat(getServersOfZone("c")).allMatch(server -> server.disk.getUsedBytes() == 0);
    assertThat(getReconciler().getStatus().featureLevel()).isOne();
    assertThat(swapTo(createSmallBuild())).isLessThan(10_000);
  }

  @Test
  void leavingZoneKeepsItsFilesWhileNoOtherHasThem() {
    getReconciler().removeZone("b");
    getReconciler().removeZone("c");

    killZone("a");

    assertThat(findZone("b").waitReason()).contains("the active zones lack partitions");
    assertThat(getServersOfZone("b")).allMatch(server -> server.disk.getUsedBytes() > 0);
  }

  @Test
  void zoneThatIsCutOffWhileItLeavesStaysUntilItsLeasesEnd() {
    getReconciler().removeZone("c");
    cluster.isolatedZones.add("c");

    cluster.scheduler.runFor(20 * MINUTE_MILLIS);
    assertThat(findZone("c").waitReason()).contains("may still hold leases");

    cluster.scheduler.runFor(10 * MINUTE_MILLIS);
    assertThat(findZone("c")).isNull();
  }

  @Test
  void oneCommandRemovesALostZoneOfAnOlderReleaseAndEndsTheSwap() {
    getServersOfZone("c").forEach(server -> server.maxFeatureLevel = 0);
    cluster.scheduler.runFor(2_000);
    assertThatThrownBy(() -> getReconciler().removeZone("c")).hasMessageContaining("level 1");
    killZone("c");
    long version = cluster.startSwap(TABLE, createSmallBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);

    getReconciler().removeZone("c");

    assertThat(findZone("c")).isNull();
    cluster.scheduler.runFor(5_000);
    assertThat(getReconciler().getVersionStatus(TABLE, version).outcome())
        .isEqualTo(SwapOutcome.LIVE);
  }

  @Test
  void lastActiveZoneIsNotRemoved() {
    getReconciler().removeZone("a");
    getReconciler().removeZone("b");

    assertThatThrownBy(() -> getReconciler().removeZone("c"))
        .hasMessageContaining("no other zone is active");
    assertThatThrownBy(() -> getReconciler().removeZone("x")).hasMessageContaining("Unknown zone");
  }

  @Test
  void swapThatWaitsForTheReplacedServersOfAZoneSaysSo() {
    killZone("c");
    cluster.addServers(List.of("c"), 4);
    cluster.scheduler.runFor(5 * MINUTE_MILLIS);

    long version = cluster.startSwap(TABLE, createSmallBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);

    VersionStatus status = getReconciler().getVersionStatus(TABLE, version);
    assertThat(status.reason()).contains("most servers of a zone are unresponsive");
    assertThat(status.timings().estimatedRemainingMillis())
        .isGreaterThan(20 * MINUTE_MILLIS)
        .isLessThan(status.timings().deadlineRemainingMillis());
  }

  private ZoneStatus findZone(String name) {
    return getReconciler().getStatus().zones().stream()
        .filter(zone -> zone.name().equals(name))
        .findAny()
        .orElse(null);
  }

  private List<ServerState> getServerStates(String zone) {
    return cluster.committedRouting.servers().values().stream()
        .filter(server -> server.zone().equals(zone))
        .map(ServerInfo::state)
        .toList();
  }

  private void waitUntilRemoved(String zone) {
    assertThat(cluster.scheduler.runUntil(() -> findZone(zone) == null, MINUTE_MILLIS, 500))
        .as("%s", findZone(zone))
        .isTrue();
  }
}

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionTimings;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.reconciler.state.ClusterState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the leader concludes from leases that it cannot revoke. */
class LeaseScenarioTest extends ScenarioFixture {
  private static final Duration SHORT_DEADLINE = Duration.ofSeconds(20);

  @Test
  void noZoneFlipsWhileMostServersHoldLeasesOfALongerDeadline() {
    swapTo(createSmallBuild());
    cluster.isolatedZones.addAll(List.of("a", "b"));
    shortenDeadline();
    shortenDeadline(); // A second failover must not forget the longer leases.
    long version = cluster.startSwap(TABLE, createSmallBuild());
    cluster.scheduler.runFor(20 * MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions().values()).containsOnly(1L);
    waitUntilActive("c", version);
    assertThat(getServersOfZone("a")).noneMatch(SimulatedServer::hasLease);
  }

  @Test
  void statusGivesTheDeadlineThatLongerLeasesAllow() {
    swapTo(createSmallBuild());
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    shortenDeadline();
    long version = cluster.startSwap(TABLE, createSmallBuild());
    long deadlineMillis =
        getReconciler().getVersionStatus(TABLE, version).timings().deadlineAtMillis();
    cluster.scheduler.runFor(deadlineMillis - cluster.leader.getEpochMillis());
    assertThat(isolated.findServedVersion(TABLE, 1)).isNull();
  }

  @Test
  void leaderLearnsLongerLeasesFromHeartbeatsIfTheStateLacksThem() {
    swapTo(createSmallBuild());
    cluster.isolatedZones.addAll(List.of("a", "b"));
    ClusterState state = cluster.committedState;
    cluster.committedState = new ClusterState(state.servers(), state.tables(), state.placements());
    shortenDeadline();
    long version = cluster.startSwap(TABLE, createSmallBuild());
    waitUntilActive("c", version);
    assertThat(getServersOfZone("a")).noneMatch(SimulatedServer::hasLease);
  }

  @Test
  void swapKeepsItsLongerDeadlineInStatusAfterTheLastServerHasReported() {
    swapTo(createSmallBuild());
    cluster.servers.getFirst().pauseEndMillis = cluster.getNowMillis() + MINUTE_MILLIS;
    shortenDeadline();
    long version = cluster.startSwap(TABLE, createCorruptBuild());
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);
    VersionTimings timings = getReconciler().getVersionStatus(TABLE, version).timings();
    assertThat(timings.deadlineAtMillis())
        .isEqualTo(cluster.leader.getEpochMillis() + timings.deadlineRemainingMillis());
  }

  @Test
  void dropNamesAServerThatStillServesATableWhichARollbackRemoved() {
    getReconciler().createDataset(new DatasetDefinition("identity", List.of(TABLE, "segments")));
    swapTo(createSmallBuild());
    long version = cluster.startSwap("segments", createSmallBuild());
    waitUntilActive("a", version);
    SimulatedServer isolated = getServersOfZone("a").getFirst();
    cluster.scheduler.runUntil(
        () -> isolated.findServedVersion("segments", version) != null, 1_000, 10);
    isolated.dropsRequests = true;
    rollBack(1L);
    getReconciler().dropTable("segments");
    cluster.scheduler.runFor(5_000);
    assertThat(getReconciler().getDropPendingServerIds("segments")).containsExactly(isolated.id);
  }

  @Test
  void swapIsPendingWhileAnIsolatedZoneServesUnderALongerLease() {
    swapTo(createSmallBuild());
    cluster.isolatedZones.add("a");
    shortenDeadline();
    long version = cluster.startSwap(TABLE, createSmallBuild());
    assertOutcome(version, SwapOutcome.LIVE);
    assertThat(cluster.servers).allMatch(server -> server.findServedVersion(TABLE, 1) == null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noZoneFlipsWhileMostServersMayHoldLeasesOfUnknownDuration(boolean hasSecondFailover) {
    swapTo(createSmallBuild());
    cluster.isolatedZones.addAll(List.of("a", "b"));
    getServersOfZone("c").forEach(SimulatedServer::killProcess);
    getServersOfZone("c").forEach(SimulatedServer::startProcess);
    ClusterState state = cluster.committedState;
    cluster.committedState = new ClusterState(state.servers(), state.tables(), state.placements());
    cluster.leader.isStopped = true;
    shortenDeadline();
    if (hasSecondFailover) {
      shortenDeadline();
    }
    cluster.startSwap(TABLE, createSmallBuild());
    cluster.scheduler.runFor(20 * MINUTE_MILLIS);
    assertThat(getServersOfZone("a")).allMatch(SimulatedServer::hasLease);
    cluster.scheduler.runUntil(
        () -> getServersOfZone("a").stream().noneMatch(SimulatedServer::hasLease),
        10 * MINUTE_MILLIS,
        50);
    assertThat(getTableStatus().activeVersions().values()).containsOnly(1L);
    cluster.isolatedZones.clear();
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions().values()).allMatch(version -> version > 1);
  }

  @Test
  void dropNamesADecommissionedServerThatIsStillRunning() {
    swapTo(createSmallBuild());
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    cluster.scheduler.runFor(MINUTE_MILLIS);
    getReconciler().decommissionServer(isolated.id);
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(5_000);
    assertThat(getReconciler().getDropPendingServerIds(TABLE)).containsExactly(isolated.id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout", "reconnection", "erasure"})
  void newLeaderNamesADecommissionedServerUntilItHasNoLease(String event) {
    swapTo(createSmallBuild());
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    cluster.scheduler.runFor(MINUTE_MILLIS);
    getReconciler().decommissionServer(isolated.id);
    cluster.scheduler.runFor(1_000);
    cluster.electLeader();
    cluster.scheduler.runFor(MINUTE_MILLIS);
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(5_000);
    assertThat(getReconciler().getDropPendingServerIds(TABLE)).containsExactly(isolated.id);
    switch (event) {
      case "timeout" -> cluster.scheduler.runFor(29 * MINUTE_MILLIS);
      case "reconnection" -> isolated.dropsRequests = false;
      default -> {
        isolated.killProcess();
        getReconciler().markDiskErased(isolated.id);
      }
    }
    cluster.scheduler.runFor(5_000);
    assertThat(getReconciler().getDropPendingServerIds(TABLE)).isEmpty();
    assertThat(isolated.findServedVersion(TABLE, 1)).isNull();
  }

  @Test
  void restoreKeepsTheDurationOfLongerLeases() {
    swapTo(createSmallBuild());
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    cluster.restoreFromWitnesses();
    cluster.leader.isStopped = true;
    cluster.servers.stream().skip(1).forEach(SimulatedServer::killProcess);
    cluster.servers.stream().skip(1).forEach(SimulatedServer::startProcess);
    shortenDeadline();
    long version = cluster.startSwap(TABLE, createSmallBuild());
    long deadlineMillis =
        getReconciler().getVersionStatus(TABLE, version).timings().deadlineAtMillis();
    cluster.scheduler.runFor(deadlineMillis - cluster.leader.getEpochMillis());
    assertThat(isolated.findServedVersion(TABLE, 1)).isNull();
  }

  @Test
  void serversThatReportedAfterAnUpgradeHaveKnownLeasesUnderTheNextLeader() {
    swapTo(createSmallBuild());
    cluster.servers.forEach(SimulatedServer::killProcess);
    cluster.servers.stream().skip(1).forEach(SimulatedServer::startProcess);
    ClusterState state = cluster.committedState;
    cluster.committedState = new ClusterState(state.servers(), state.tables(), state.placements());
    cluster.electLeader();
    cluster.scheduler.runFor(5 * MINUTE_MILLIS);
    killZone("a");
    killZone("b");
    cluster.electLeader();
    cluster.scheduler.runFor(31 * MINUTE_MILLIS);

    waitUntilActive("c", cluster.startSwap(TABLE, createSmallBuild()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropNamesADrainedServerOnlyIfItMissedItsDecommission(boolean isCutOff) {
    swapTo(createSmallBuild());
    List<SimulatedServer> servers = getServersOfZone("a");
    servers.stream().limit(2).forEach(server -> getReconciler().drainServer(server.id));
    cluster.scheduler.runFor(MINUTE_MILLIS);
    SimulatedServer drained = servers.get(1);
    drained.dropsRequests = isCutOff;
    getReconciler().decommissionServer(drained.id);
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(5_000);

    assertThat(getReconciler().getDropPendingServerIds(TABLE))
        .isEqualTo(isCutOff ? List.of(drained.id) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropNamesAServerWhoseReplacementWasDecommissioned(boolean wasDecommissioned) {
    swapTo(createSmallBuild());
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    cluster.scheduler.runFor(MINUTE_MILLIS);
    if (wasDecommissioned) {
      getReconciler().decommissionServer(isolated.id);
    }
    cluster.addServer(isolated.id, isolated.zone);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    getReconciler().drainServer(isolated.id);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    getReconciler().decommissionServer(isolated.id);
    cluster.scheduler.runFor(5_000);
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(5_000);

    assertThat(getReconciler().getDropPendingServerIds(TABLE)).containsExactly(isolated.id);
  }

  @Test
  void dropNamesADecommissionedServerWithALongerLease() {
    swapTo(createSmallBuild());
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    shortenDeadline();
    getReconciler().decommissionServer(isolated.id);
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(10 * MINUTE_MILLIS);
    assertThat(getReconciler().getDropPendingServerIds(TABLE)).containsExactly(isolated.id);

    cluster.scheduler.runFor(21 * MINUTE_MILLIS);
    assertThat(getReconciler().getDropPendingServerIds(TABLE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropNamesADrainedServerOnlyIfItMissedTheHandover(boolean isCutOff) {
    cluster.addServers(List.of("a"), 4);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    swapTo(createSmallBuild());
    SimulatedServer drained = getServersOfZone("a").getFirst();
    getReconciler().drainServer(drained.id);
    cluster.scheduler.runUntil(
        () -> {
          drained.dropsRequests =
              isCutOff
                  && !cluster
                      .committedRouting
                      .tables()
                      .get(TABLE)
                      .findVersion(1)
                      .partitions()
                      .stream()
                      .flatMap(List::stream)
                      .anyMatch(replica ->
                          replica.isReady()
                              && cluster
                                  .committedRouting
                                  .servers()
                                  .get(replica.serverNumber())
                                  .id()
                                  .equals(drained.id));
          return getReconciler().getServerStatus(drained.id).health() == ServerHealth.DRAINED;
        },
        MINUTE_MILLIS,
        1);
    if (!isCutOff) {
      cluster.scheduler.runFor(5_000);
      drained.killProcess();
    }
    getReconciler().decommissionServer(drained.id);
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(5_000);

    assertThat(getReconciler().getDropPendingServerIds(TABLE))
        .isEqualTo(isCutOff ? List.of(drained.id) : List.of());
  }

  @Test
  void dropNamesAServerWhoseLeaseHasAnUnknownDuration() {
    swapTo(createSmallBuild());
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    cluster.servers.stream().skip(1).forEach(SimulatedServer::killProcess);
    cluster.servers.stream().skip(1).forEach(SimulatedServer::startProcess);
    ClusterState state = cluster.committedState;
    cluster.committedState = new ClusterState(state.servers(), state.tables(), state.placements());
    cluster.leader.isStopped = true;
    shortenDeadline();
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(getReconciler().getDropPendingServerIds(TABLE)).containsExactly(isolated.id);
  }

  @Test
  void shorterDeadlineAppliesAtOnceIfEveryServerHasReported() {
    swapTo(createSmallBuild());
    shortenDeadline();
    long startMillis = cluster.getNowMillis();
    assertOutcome(cluster.startSwap(TABLE, createCorruptBuild()), SwapOutcome.ROLLED_BACK);
    assertThat(cluster.getNowMillis() - startMillis).isLessThan(SHORT_DEADLINE.toMillis());
  }

  @Test
  void dropNamesAServerUntilItsLeaseHasEndedAlsoUnderANewLeader() {
    swapTo(createSmallBuild());
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getReconciler().getDropPendingServerIds(TABLE)).containsExactly(isolated.id);
    cluster.electLeader();
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getReconciler().getDropPendingServerIds(TABLE)).containsExactly(isolated.id);
    cluster.scheduler.runFor(29 * MINUTE_MILLIS);
    assertThat(getReconciler().getDropPendingServerIds(TABLE)).isEmpty();
    assertThat(isolated.findServedVersion(TABLE, 1)).isNull();
  }

  @Test
  void serversThatJoinAfterADropDoNotOutvoteThoseThatStillServeTheTable() {
    swapTo(createSmallBuild());
    cluster.servers.forEach(server -> server.dropsRequests = true);
    getReconciler().dropTable(TABLE);
    cluster.addServers(ZONES, 5);
    cluster.scheduler.runFor(20_000);
    cluster.startSwap(TABLE, createSmallBuild());
    cluster.scheduler.runFor(10 * MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions()).isEmpty();
  }

  /** The checker, which knows only one deadline, keeps applying the longer one. */
  private void shortenDeadline() {
    SwapSettings settings = cluster.settings;
    cluster.leaderSettings =
        new SwapSettings(
            SHORT_DEADLINE,
            settings.groupsPerZone(),
            settings.transferTurns(),
            settings.turnDuration(),
            settings.heartbeatInterval(),
            settings.serverTimeout(),
            settings.repairGracePeriod(),
            settings.stragglerTimeout(),
            settings.settleTime(),
            settings.drainTime());
    cluster.electLeader();
    cluster.scheduler.runFor(SHORT_DEADLINE.toMillis() + 2_000);
  }
}

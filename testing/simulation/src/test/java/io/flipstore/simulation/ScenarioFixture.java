package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.ZoneCoverage;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.reconciler.state.ColumnSummary;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** A simulated cluster with default settings, for tests of one scripted behavior each. */
abstract class ScenarioFixture {
  static final String TABLE = "cookies";
  static final List<String> ZONES = List.of("a", "b", "c");
  static final long MINUTE_MILLIS = 60_000;

  final SimulatedCluster cluster = new SimulatedCluster(1, SwapSettings.DEFAULTS, 100);
  final InvariantChecker checker = new InvariantChecker(cluster);

  @BeforeEach
  void startServers() {
    cluster.addServers(ZONES, 4);
    cluster.scheduler.runFor(3_000);
  }

  BuildDescription createSmallBuild() {
    return cluster.blobStore.createBuild(cluster.random, 4, 1_000);
  }

  /** Creates a build whose share takes each of the initial servers {@code seconds} to download. */
  BuildDescription createLargeBuild(int seconds) {
    return cluster.blobStore.createBuild(
        cluster.random, 24, cluster.transferBytesPerSecond * seconds / 12);
  }

  BuildDescription createCorruptBuild() {
    BuildDescription build = createSmallBuild();
    cluster.blobStore.corruptBuilds.add(build.buildId());
    return build;
  }

  /** Swaps to a build, asserts that it went live, and returns the simulated duration. */
  long swapTo(BuildDescription build) {
    long startMillis = cluster.getNowMillis();
    assertOutcome(cluster.startSwap(TABLE, build), SwapOutcome.LIVE);
    return cluster.getNowMillis() - startMillis;
  }

  VersionStatus assertOutcome(long version, SwapOutcome expected) {
    VersionStatus status = cluster.waitForOutcome(TABLE, version);
    assertThat(status.outcome()).as("%s", status).isEqualTo(expected);
    return status;
  }

  VersionStatus rollBack(Long targetVersion) {
    RollbackRequest request =
        new RollbackRequest(TABLE, targetVersion, cluster.createIdempotencyKey());

    return assertOutcome(cluster.requestRollback(request).version(), SwapOutcome.LIVE);
  }

  PublishResult requestPublish(String table, BuildDescription build) {
    return cluster.requestPublish(
        new PublishRequest(table, build.buildId(), false, build.buildId().toString(), null)
            .toDatasetRequest());
  }

  Reconciler getReconciler() {
    return cluster.getReconciler();
  }

  TableStatus getTableStatus() {
    return getReconciler().getTableStatus(TABLE);
  }

  List<SimulatedServer> getServersOfZone(String zone) {
    return cluster.servers.stream().filter(server -> server.zone.equals(zone)).toList();
  }

  void assertTwoReplicasInEveryZone() {
    assertThat(getTableStatus().coverage())
        .extracting(ZoneCoverage::minReplicaCount)
        .containsExactly(2, 2, 2);
  }

  /** Creates a small build whose one value column has the given statistics. */
  BuildDescription createBuild(
      long contentDigest, long builtAtMillis, String type, long nullCount) {
    return cluster.blobStore.addBuild(
        new BuildDescription(
            new BuildId(cluster.random.nextLong()),
            0,
            1,
            1_000,
            builtAtMillis,
            "key",
            List.of("value"),
            List.of(100L, 100L),
            contentDigest,
            Map.of(),
            List.of(new ColumnSummary("value", type, nullCount, 1_000, Map.of())),
            0));
  }

  void killZone(String zone) {
    getServersOfZone(zone).forEach(SimulatedServer::killProcess);
    cluster.scheduler.runFor(20_000);
  }

  void restartAllProcesses() {
    cluster.servers.forEach(SimulatedServer::killProcess);
    cluster.leader.isStopped = true;
    cluster.electLeader();
    cluster.servers.forEach(SimulatedServer::startProcess);
  }

  void limitDisks(long capacityBytes) {
    cluster.servers.forEach(server -> server.disk.capacityBytes = capacityBytes);
    cluster.scheduler.runFor(3_000);
  }

  void waitUntilActive(String zone, long version) {
    assertThat(
            cluster.scheduler.runUntil(
                () -> getTableStatus().activeVersions().getOrDefault(zone, 0L) == version,
                30 * MINUTE_MILLIS,
                50))
        .as("zone %s flips to version %d", zone, version)
        .isTrue();
  }
}

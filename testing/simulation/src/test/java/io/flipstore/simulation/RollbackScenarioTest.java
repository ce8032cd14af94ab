package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.HistoryGaps;
import io.flipstore.reconciler.restore.StateRestorer;
import io.flipstore.reconciler.restore.TableWitness;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TableSettings;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollbackScenarioTest extends ScenarioFixture {
  @Test
  void rollbackLeavesAReachableZoneOnItsVersionUntilItIsCovered() {
    startRollbackWithDownloads(() -> setDownloadRateFactor("c", 0));
    for (long durationMillis : List.of(7_000L, MINUTE_MILLIS)) {
      cluster.scheduler.runFor(durationMillis);
      assertThat(getTableStatus().activeVersions()).isEqualTo(Map.of("a", 4L, "b", 4L, "c", 3L));
    }

    setDownloadRateFactor("c", 1);
    assertRollbackReachesEveryClient();
    assertOutcome(4, SwapOutcome.LIVE);
  }

  @Test
  void rollbackThatOneZoneCoversWaitsUntilTheDeadline() {
    startRollbackWithDownloads(
        () -> List.of("b", "c").forEach(zone -> setDownloadRateFactor(zone, 0)));
    cluster.scheduler.runFor(25 * MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions().values()).containsOnly(3L);

    assertOutcome(4, SwapOutcome.LIVE);
  }

  @Test
  void rollbackThatOldCoordinatorDisksLackIsNeitherReadNorNumberedAgain() {
    loseRollbackThatZoneASaw();
    assertThat(cluster.startSwap(TABLE, createSmallBuild())).isGreaterThan(3);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void lostNumberStaysUnusedAfterItsZoneReturnsAndAfterAFailover(
      boolean restartsZone, boolean failsOver) {
    loseRollbackThatZoneASaw();
    if (restartsZone) {
      getServersOfZone("a").forEach(SimulatedServer::startProcess);
    }
    cluster.scheduler.runFor(5_000);
    if (failsOver) {
      cluster.electLeader();
      cluster.scheduler.runFor(5_000);
    }

    long version = cluster.startSwap(TABLE, createSmallBuild());
    assertThat(version).isGreaterThan(3);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions())
        .containsEntry("b", version)
        .containsEntry("c", version);
    assertThat(cluster.startSwap(TABLE, createSmallBuild())).isEqualTo(version + 1);
  }

  @Test
  void skippedEpochsThatNoServerSawSkipNoNumbers() {
    swapTo(createSmallBuild());
    cluster.electLeader();
    getReconciler().recordMissingWitnesses(cluster.committedRouting.revision());
    cluster.scheduler.runFor(5_000);

    assertThat(cluster.startSwap(TABLE, createSmallBuild())).isEqualTo(2);
  }

  private void loseRollbackThatZoneASaw() {
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    ClusterState backup = cluster.committedState;
    long backupRevision = cluster.committedRouting.revision();
    cluster.blobStore.isDown = true;
    cluster.isolatedZones.addAll(List.of("b", "c"));
    cluster.requestRollback(new RollbackRequest(TABLE, null, "rollback"));
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions().values()).containsOnly(2L);

    getServersOfZone("a").forEach(SimulatedServer::killProcess);
    cluster.isolatedZones.clear();
    cluster.blobStore.isDown = false;
    cluster.committedState = backup;
    cluster.electLeader();
    getReconciler().recordMissingWitnesses(backupRevision);
  }

  private void setDownloadRateFactor(String zone, double factor) {
    getServersOfZone(zone).forEach(server -> server.downloadRateFactor = factor);
  }

  private void startRollbackWithDownloads(Runnable fault) {
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    cluster.scheduler.runFor(3_000); // The servers delete the files of version 1.
    fault.run();
    cluster.requestRollback(new RollbackRequest(TABLE, 1L, "rollback"));
  }

  @Test
  void rollbackReachesClientsOfADeadZoneAndClientsWithNoZone() {
    startRollbackWithDownloads(() -> getServersOfZone("c").forEach(SimulatedServer::killProcess));
    assertRollbackReachesEveryClient();
  }

  private void assertRollbackReachesEveryClient() {
    cluster.scheduler.runFor(7_000);

    TableRouting routing = cluster.servers.getFirst().routing.tables().get(TABLE);
    assertThat(Arrays.asList("a", "b", "c", null))
        .extracting(zone -> new VersionRule().selectVersion(routing, zone, 0).version())
        .containsOnly(4L);
    assertThat(cluster.servers).allMatch(server -> server.findServedVersion(TABLE, 3) == null);
  }

  @Test
  void rollbackSkipsBuildsWithTheSameDataAndNeedsNoDownload() {
    BuildDescription good = createBuild(1, 0, "string", 0);
    swapTo(good);
    swapTo(createBuild(2, 0, "string", 0));
    swapTo(createBuild(2, 0, "string", 0));
    cluster.blobStore.isDown = true;

    assertThat(rollBack(null).buildId()).isEqualTo(good.buildId());
    assertThat(getTableStatus().versions())
        .extracting(
            version -> version.replacement() == null ? null : version.replacement().outcome())
        .containsExactly(null, SwapOutcome.ROLLED_BACK, SwapOutcome.ROLLED_BACK, null);
  }

  @Test
  void rollbackNeverReturnsToDroppedData() {
    swapTo(createSmallBuild());
    getReconciler().dropTable(TABLE);
    swapTo(createSmallBuild());
    cluster.electLeader();

    assertThatThrownBy(() -> rollBack(null)).hasMessageContaining("no earlier build");
    assertThatThrownBy(() -> rollBack(1L)).hasMessageContaining("version 1 was dropped");
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 2"})
  void expiryErrorNamesOnlyAFullyDownloadedSuccessor(boolean isCorrupt, long expectedSuccessor) {
    swapTo(createSmallBuild());
    getServersOfZone("c").forEach(server -> server.downloadRateFactor = 0);
    cluster.startSwap(TABLE, isCorrupt ? createCorruptBuild() : createSmallBuild());
    cluster.scheduler.runFor(3_000);

    cluster.leader.isStopped = true;
    cluster.scheduler.runFor(cluster.settings.deadline().toMillis());

    assertThat(cluster.servers)
        .extracting(server -> server.getSuccessorVersion(TABLE, 1))
        .containsOnly(expectedSuccessor);
  }

  @Test
  void restoreKeepsFreezePolicyAndWhatARollbackLeft() {
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    rollBack(null);
    TablePolicy policy = new TablePolicy(0.9, 0, 200, 1, 0, false, 2, 1_000);
    getReconciler().setPolicy("unpublished", policy);
    getReconciler().setFrozen(TABLE, true);
    cluster.scheduler.runFor(1_000);

    cluster.restoreFromWitnesses();

    assertOutcome(4 + HistoryGaps.RESTORE_SKIPPED_VERSION_COUNT, SwapOutcome.LIVE);
    assertThat(getTableStatus().isFrozen()).isTrue();
    assertThat(getReconciler().getTableStatus("unpublished").policy()).isEqualTo(policy);
    assertThatThrownBy(() -> rollBack(null)).hasMessageContaining("no earlier build");
  }

  @Test
  void restoreKeepsTheIdentityOfABuildWhoseManifestIsGone() {
    swapTo(createBuild(1, 1_234, "string", 0));
    TableWitness witness =
        new TableWitness(
            TABLE,
            1,
            0,
            TableSettings.DEFAULTS,
            null,
            List.of(),
            Map.of(),
            Set.of(),
            SuppressionListId.NONE);

    ClusterState state =
        StateRestorer.restoreState(
            cluster.committedRouting, List.of(witness), null, 9_999, _ -> {});

    // Servers discard files whose build time differs from the routing's.
    assertThat(state.tables().getFirst().versions())
        .extracting(version -> version.publication().build().builtAtMillis())
        .containsExactly(1_234L, 1_234L);
  }
}

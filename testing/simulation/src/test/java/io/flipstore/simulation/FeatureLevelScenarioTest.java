package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.Feature;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeatureLevelScenarioTest extends ScenarioFixture {
  @Test
  void olderServerPreventsARaiseAlsoWhileItIsDown() {
    SimulatedServer older = downgradeServer();
    assertRefusal(older.id);

    older.killProcess();
    changeLeader();
    assertRefusal(older.id);

    getReconciler().decommissionServer(older.id);
    raiseLevel();
  }

  @Test
  void statusShowsARefusedRaise() {
    SimulatedServer older = downgradeServer();
    assertRefusal(older.id);

    ClusterEvent event = getReconciler().getStatus().events().getLast();

    assertThat(event.isWarning()).isTrue();
    assertThat(event.message()).contains("Refused to raise the feature level", older.id);
  }

  @Test
  void coordinatorThatIsDownCountsWithItsLastReport() {
    reportSecondCoordinator(CoordinatorRole.UNREACHABLE, 0);
    assertRefusal("second");
    reportSecondCoordinator(CoordinatorRole.FOLLOWER, 0);
    assertRefusal("second");

    reportSecondCoordinator(CoordinatorRole.FOLLOWER, 1);
    reportSecondCoordinator(CoordinatorRole.UNREACHABLE, 0);
    killZone("c");
    changeLeader();

    raiseLevel();
  }

  @Test
  void olderServerGetsNoLeaseAfterARaise() {
    swapTo(createSmallBuild());
    raiseLevel();
    changeLeader();

    SimulatedServer older = downgradeServer();

    assertThat(older.hasLease()).isFalse();
    assertThat(older.rejection).contains("up to 0, but the cluster has level 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsTheLevelFromEitherWitness(boolean isOnlyInBucket) {
    cluster.blobStore.isDown = !isOnlyInBucket;
    raiseLevel();
    if (isOnlyInBucket) {
      cluster.servers.forEach(SimulatedServer::killProcess);
    }
    cluster.blobStore.isDown = false;

    cluster.restoreFromWitnesses();

    assertThat(getReconciler().getStatus().featureLevel()).isOne();
  }

  @Test
  void buildOfFormatTwoIsRefusedUntilTheLevelIsRaised() {
    for (SimulatedServer server : cluster.servers) {
      server.killProcess();
      server.maxFormatVersion = 2;
      server.startProcess();
    }
    cluster.scheduler.runFor(20_000);
    BuildDescription build =
        cluster.blobStore.addBuild(
            new BuildDescription(
                new BuildId(7), 0, 2, 10, 0, "key", List.of("value"), List.of(100L)));

    assertThat(
            cluster
                .publishBuild(new PublishRequest(TABLE, build.buildId(), true, "key", null))
                .reason())
        .contains("format version 2", "flipstore finalize-upgrade");

    raiseLevel();
    swapTo(build);
  }

  private SimulatedServer downgradeServer() {
    SimulatedServer server = cluster.servers.getFirst();
    server.killProcess();
    server.maxFeatureLevel = 0;
    server.startProcess();
    cluster.scheduler.runFor(3_000);
    return server;
  }

  private void reportSecondCoordinator(CoordinatorRole role, int maxFeatureLevel) {
    cluster.coordinators.removeIf(coordinator -> coordinator.id().equals("second"));
    cluster.coordinators.add(SimulatedCluster.createCoordinator("second", role, maxFeatureLevel));
    changeLeader();
  }

  private void changeLeader() {
    cluster.electLeader();
    cluster.scheduler.runFor(20_000);
  }

  private void raiseLevel() {
    getReconciler().enableFeature(Feature.ZONE_REMOVAL);
    cluster.scheduler.runFor(3_000);
    assertThat(cluster.committedState.getFeatureLevel()).isOne();
  }

  private void assertRefusal(String olderId) {
    assertThatThrownBy(this::raiseLevel).hasMessageContaining("support it: " + olderId + ".");
    assertThat(getReconciler().getStatus().featureLevel()).isZero();
  }
}

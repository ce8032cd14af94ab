package io.flipstore.integration.server;

import static io.flipstore.integration.server.LoadedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.status.ZoneStatus;
import io.flipstore.adminapi.witness.ServerWitness;
import io.flipstore.coordinator.gate.StartGate;
import io.flipstore.load.BenchDriver;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.http.ServiceClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ZoneChangeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void zoneIsReplacedUnderLoadAndOlderCallersAreThenRefused() throws Exception {
    try (LoadedCluster cluster =
        new LoadedCluster(/* groupsPerZone= */ 1, "coordinator.initial_feature_level=0")) {
      BenchDriver driver = cluster.startTable();

      String newServerId = cluster.nodes.addServer("c").id();
      waitUntil(() ->
          assertThat(cluster.testCluster.runInProcess("zone list").assertSuccess().stdout())
              .containsPattern("c +active"));
      assertThat(cluster.coordinator.getStatus().featureLevel()).isZero();
      cluster.testCluster.runInProcess("zone remove", "b", "--wait").assertSuccess();
      driver.pushGeneration(2);
      cluster.waitForAnswers();

      assertThat(cluster.coordinator.getStatus().zones())
          .extracting(ZoneStatus::name)
          .containsExactly("a", "c");
      assertThat(cluster.coordinator.getStatus().featureLevel()).isOne();
      Configuration configuration =
          Configuration.load(cluster.nodes.getDirectory().resolve("node.yaml"));
      String coordinatorAddress = configuration.getCoordinators().getFirst().address();
      assertRefusal(configuration, coordinatorAddress, StartGate.REPORT_PATH);
      assertRefusal(configuration, coordinatorAddress, StartGate.IMAGE_PATH);
      assertRefusal(
          configuration,
          cluster.coordinator.getServerStatus(newServerId).httpAddress(),
          ServerWitness.PATH);
      cluster.finishTableWithoutErrors();
    }
  }

  /** Sends the request of release 0.4.0, which states no feature level. */
  private static void assertRefusal(Configuration configuration, String address, String path) {
    assertThatThrownBy(
            () -> new ServiceClient(configuration).sendRequest("GET", address, path, null, TIMEOUT))
        .hasMessageContaining("supports feature levels up to 0, but the cluster has level 1");
  }
}

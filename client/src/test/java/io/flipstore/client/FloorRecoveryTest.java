package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.internal.ClusterClient;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A gateway's client starts with no stored floors while no server reaches the coordinators. */
class FloorRecoveryTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startServers() {
    cluster.startServers("a", "a", "b");
    cluster.servers.forEach(server -> server.routingAgeMillis = 60_000);
  }

  @Test
  void waitsInIsolatedZoneAndStartsFromHighestVersionOfAnyZone() {
    ScriptedServer remote = cluster.servers.get(2);
    remote.publishRouting(cluster.createRouting(2, Map.of("a", 1L, "b", 2L)));
    remote.routingAgeMillis = 0;
    remote.isRefusing = true;
    ClusterClient client = cluster.startGatewayClient(true);
    assertStaysUnready(client);

    remote.isRefusing = false;
    waitUntil(client::isReady);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(2);
  }

  @Test
  void startsWithoutCoordinatorsWhenAllServersAnswer() {
    ClusterClient client = cluster.startGatewayClient(true);
    waitUntil(client::isReady);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
  }

  @Test
  void waitsForCoordinatorsWhileVersionIsStaging() {
    cluster.publishVersions(2, Map.of("a", 1L));
    ClusterClient client = cluster.startGatewayClient(true);
    assertStaysUnready(client);

    cluster.servers.get(1).routingAgeMillis = 0;
    waitUntil(client::isReady);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
  }

  private static void assertStaysUnready(ClusterClient client) {
    waitUntil(() -> client.getMetrics().routingRevision() > 0);
    await().during(Duration.ofMillis(2500)).until(() -> !client.isReady());
    assertThatThrownBy(() -> client.get(TABLE, "key"))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("may be out of date");
  }
}

package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    EmbeddedClient client = cluster.startGatewayClient(true);
    assertStaysUnready(client);

    remote.isRefusing = false;
    waitUntil(client::isReady);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(2);
  }

  @Test
  void startsWithoutCoordinatorsWhenAllServersAnswer() {
    EmbeddedClient client = cluster.startGatewayClient(true);
    waitUntil(client::isReady);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsFromHighestVersionWithoutCoordinatorsAndOneServer(boolean isOnlyServerOfItsZone) {
    cluster.startServers("c");
    cluster.servers.get(3).routingAgeMillis = 60_000;
    cluster.publishVersions(2, Map.of("a", 1L));
    cluster.servers.get(2).publishRouting(cluster.createRouting(2, Map.of("a", 1L, "b", 2L)));
    cluster.servers.get(isOnlyServerOfItsZone ? 3 : 1).simulateCrash();
    EmbeddedClient client = cluster.startGatewayClient(true);
    waitUntil(client::isReady);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(2);
  }

  @Test
  void refusesTableWithAnnouncedVersionUntilCoordinatorsConfirmRouting() {
    cluster.publishVersions(2, Map.of("a", 1L));
    EmbeddedClient client = cluster.startGatewayClient(true);
    waitUntil(client::isReady);
    assertHoldsThroughout(() ->
        assertThatThrownBy(() -> client.get(TABLE, "key"))
            .isInstanceOf(VersionUnavailableException.class)
            .hasMessageContaining("may be out of date"));

    cluster.servers.get(1).routingAgeMillis = 0;
    long firstVersion =
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreException(VersionUnavailableException.class)
            .until(() -> client.get(TABLE, "key").version(), version -> version > 0);
    assertThat(firstVersion).isEqualTo(1);
  }

  @Test
  void waitsWhileOnlyHalfOfEachZoneAnswers() {
    cluster.startServers("b");
    cluster.servers.get(3).routingAgeMillis = 60_000;
    cluster.publishVersions(1, Map.of("a", 1L));
    cluster.servers.get(1).simulateCrash();
    cluster.servers.get(2).simulateCrash();

    assertStaysUnready(cluster.startGatewayClient(true));
  }

  @Test
  void startsWithoutCoordinatorsWhileUnpublishedBuildIsStaged() {
    Routing routing = cluster.createRouting(1, Map.of("a", 1L));
    VersionRouting live = routing.tables().get(TABLE).findVersion(1);
    VersionRouting staged =
        new VersionRouting(
            VersionRouting.UNPUBLISHED,
            new BuildId(99),
            live.hashSeed(),
            VersionPhase.DOWNLOADING,
            live.partitions());
    TableRouting table = new TableRouting(TABLE, Map.of("a", 1L), List.of(staged, live));
    for (ScriptedServer server : cluster.servers) {
      server.publishRouting(
          new Routing(
              routing.clusterId(),
              routing.revision(),
              routing.servers(),
              routing.transferGroups(),
              Map.of(TABLE, table)));
    }

    EmbeddedClient client = cluster.startGatewayClient(true);

    waitUntil(client::isReady);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
  }

  private static void assertStaysUnready(EmbeddedClient client) {
    waitUntil(() -> client.getMetrics().routingRevision() > 0);
    assertHoldsThroughout(() -> assertThat(client.isReady()).isFalse());
    assertThatThrownBy(() -> client.get(TABLE, "key"))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("may be out of date");
  }

  /** Fails at the first violation. */
  private static void assertHoldsThroughout(Runnable assertion) {
    long endNanos = System.nanoTime() + Duration.ofMillis(2500).toNanos();
    do {
      assertion.run();
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    } while (System.nanoTime() < endNanos);
  }
}

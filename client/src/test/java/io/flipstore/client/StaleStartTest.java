package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.TaggedFields;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.protocol.wire.RoutingPush;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Which servers count when a client starts and no answering server reaches the coordinators. */
class StaleStartTest {
  private static final int STALE_AGE_MILLIS = 60_000;

  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void sidecarCountsAServerOnADeadServersAddressOnce() {
    startServers(STALE_AGE_MILLIS, "a", "b", "c");
    cluster.shareAddress(2, 0);
    cluster.publishVersions(1, Map.of("a", 1L));
    cluster.servers.subList(1, 3).forEach(ScriptedServer::simulateCrash);

    assertStaysUnready(cluster.startGatewayClient(true));
  }

  @Test
  void sidecarCountsNoServerThatAnswersOnlyUnderAnOverride() {
    startServers(RoutingPush.AGE_OVERRIDDEN, "a", "b", "c");

    assertStaysUnready(cluster.startGatewayClient(true));
  }

  @Test
  void sidecarRefusesADownloadingTableOnceLeasesHaveBegunToEnd() {
    startServers(RoutingPush.AGE_PARTLY_EXPIRED, "a", "b", "c");
    Routing routing = cluster.createRouting(2, Map.of("a", 1L));
    List<VersionRouting> versions = routing.tables().get(TABLE).versions();
    VersionRouting unannounced =
        versions
            .get(1)
            .withFields(TaggedFields.EMPTY.withValue(VersionRouting.IS_UNANNOUNCED, true));
    Map<String, TableRouting> tables =
        Map.of(
            TABLE,
            new TableRouting(TABLE, Map.of("a", 1L), List.of(versions.get(0), unannounced)),
            "settled",
            new TableRouting("settled", Map.of("a", 1L), List.of(versions.get(0))));
    Routing published =
        new Routing(routing.clusterId(), routing.revision(), routing.servers(), Map.of(), tables);
    cluster.servers.forEach(server -> server.publishRouting(published));

    EmbeddedClient client = cluster.startGatewayClient(true);

    waitUntil(client::isReady);
    assertThat(client.get("settled", "key").version()).isEqualTo(1);
    assertThatThrownBy(() -> client.get(TABLE, "key"))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @Test
  void sharedGatewayAndJavaClientStartUnderAnOverride() {
    startServers(RoutingPush.AGE_OVERRIDDEN, "a", "b", "c");

    assertThat(cluster.connectClient().get(TABLE, "key").version()).isEqualTo(1);
    EmbeddedClient gateway = cluster.startGatewayClient(false);
    waitUntil(gateway::isReady);
    assertThat(gateway.get(TABLE, "key").version()).isEqualTo(1);
  }

  @Test
  void clientFailsLookupsWhileOnlyAStaleMinorityAnswers() {
    startServers(STALE_AGE_MILLIS, "a", "a", "a");
    Routing live = cluster.createRouting(2, Map.of("a", 2L));
    for (ScriptedServer server : cluster.servers.subList(1, 3)) {
      server.publishRouting(live);
      server.isRefusing = true;
    }

    FlipstoreClient client =
        cluster.connectClient(builder -> builder.bootstrapTimeout(Duration.ofSeconds(5)));

    assertThatThrownBy(() -> client.get(TABLE, "key"))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("may be out of date");
    cluster.servers.get(1).isRefusing = false;
    long firstVersion =
        await()
            .atMost(ScriptedCluster.LONG_DURATION)
            .ignoreException(UnavailableException.class)
            .until(() -> client.get(TABLE, "key").version(), version -> version > 0);
    assertThat(firstVersion).isEqualTo(2);
  }

  @Test
  void clientStartsInALargeZoneThatIsCutOffAndHasDeadServers() {
    startServers(STALE_AGE_MILLIS, "abc".repeat(40).split(""));
    for (int number = 0; number < cluster.servers.size(); number++) {
      cluster.servers.get(number).isRefusing = number % 3 != 0 || number >= 90;
    }

    FlipstoreClient client =
        cluster.connectClient(builder ->
            builder
                .bootstrap(cluster.servers.get(0).getAddress())
                .bootstrapTimeout(ScriptedCluster.LONG_DURATION));

    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
  }

  @Test
  void clientStaysInItsZoneWhenAServerHasTakenOverADeadServersAddress() {
    startServers(0, "a", "b", "c");
    cluster.servers.get(2).simulateCrash();
    cluster.shareAddress(2, 0);
    cluster.setServerState(2, ServerState.UNAVAILABLE);
    cluster.publishVersions(1, Map.of("a", 1L));
    FlipstoreClient client = cluster.connectClient();

    for (int index = 0; index < 20; index++) {
      client.get(TABLE, "key-" + index);
    }

    assertThat(cluster.getLookupCounts()).containsExactly(20, 0, 0);
  }

  private void startServers(int routingAgeMillis, String... zones) {
    cluster.startServers(zones);
    cluster.servers.forEach(server -> server.routingAgeMillis = routingAgeMillis);
  }

  private static void assertStaysUnready(EmbeddedClient client) {
    waitUntil(() -> client.getMetrics().routingRevision() > 0);
    await().during(Duration.ofMillis(3500)).until(() -> !client.isReady());
  }
}

package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.LONG_DURATION;
import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Routing;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RoutingViewTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startServers() {
    cluster.startServers("a", "b");
  }

  @Test
  void deniesUnreadableTablesWhetherOrNotTheyExist() {
    setReadableTables("planned");
    FlipstoreClient client = cluster.connectClient();

    assertThatThrownBy(() -> client.get(TABLE, "key")).isInstanceOf(AccessDeniedException.class);
    assertThatThrownBy(() -> client.get("other", "key")).isInstanceOf(AccessDeniedException.class);
    assertThatThrownBy(() -> client.get("planned", "key"))
        .isInstanceOf(UnknownTableException.class);
  }

  @Test
  void takesNoNewlyReadableTableFromAnOlderRevision() {
    setReadableTables("other");
    ScriptedServer staleServer = cluster.servers.get(0);
    ScriptedServer currentServer = cluster.servers.get(1);
    currentServer.publishRouting(cluster.createRouting(2, Map.of("a", 2L)));
    FlipstoreClient client = cluster.connectClient();
    cluster.waitForRouting(client);

    staleServer.readableTables = ReadableTables.ALL;
    await()
        .during(Duration.ofMillis(200))
        .atMost(LONG_DURATION)
        .untilAsserted(() ->
            assertThatThrownBy(() -> client.get(TABLE, "key"))
                .isInstanceOf(AccessDeniedException.class));
    currentServer.readableTables = ReadableTables.ALL;
    assertThat(waitForFirstAnswer(client).version()).isEqualTo(2);
  }

  @Test
  void sidecarRecoversTheFloorOfATableThatBecomesReadable() {
    setReadableTables("other");
    cluster.publishVersions(2, Map.of("a", 1L, "b", 2L));
    EmbeddedClient client = cluster.startGatewayClient(true);
    waitUntil(client::isReady);

    setReadableTables("other", TABLE);
    assertThat(waitForFirstAnswer(client).version()).isEqualTo(2);
  }

  @Test
  void followsServersOfThisAndThePreviousReleaseInTurn() {
    cluster.servers.get(0).sendsFullRouting = true;
    FlipstoreClient client = cluster.connectClient();
    for (int version = 2; version <= 6; version++) {
      Routing routing = cluster.createRouting(version, Map.of("a", (long) version));
      cluster.servers.get(version % 2).publishRouting(routing);
      cluster.waitForRouting(client);
      assertThat(client.get(TABLE, "key").version()).isEqualTo(version);
      cluster.servers.get((version + 1) % 2).publishRouting(routing);
    }
  }

  private void setReadableTables(String... names) {
    cluster.servers.forEach(server -> server.readableTables = ReadableTables.of(names));
  }

  private static LookupResult waitForFirstAnswer(FlipstoreClient client) {
    return await()
        .atMost(LONG_DURATION)
        .ignoreException(AccessDeniedException.class)
        .until(() -> client.get(TABLE, "key"), Objects::nonNull);
  }
}

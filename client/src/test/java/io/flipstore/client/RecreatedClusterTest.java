package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.wire.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Another cluster takes over the addresses of the one that a client was using. */
class RecreatedClusterTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startServers() {
    cluster.startServers("a", "b");
  }

  @Test
  void failsLookupsAndReadinessWhileServersHaveAnotherClusterId() {
    EmbeddedClient client = cluster.startGatewayClient(true);
    waitUntil(client::isReady);
    cluster.servers.forEach(server -> server.clusterId = "other");
    cluster.servers.forEach(ScriptedServer::closeConnections);
    assertBecomesUnready(client, "cluster 'other', expected 'test'");

    cluster.servers.forEach(server -> server.clusterId = ScriptedCluster.CLUSTER_ID);
    waitUntil(client::isReady);
  }

  @Test
  void failsLookupsAndReadinessWhenRevisionsRestartUnderTheSameId() {
    Routing olderRouting = cluster.createRouting(1, Map.of("a", 1L));
    cluster.publishVersions(2, Map.of("a", 2L));
    EmbeddedClient client = cluster.startGatewayClient(true);
    waitUntil(client::isReady);
    cluster.setLookupHandlers(lookup -> lookup.sendError(ErrorCode.UNKNOWN_VERSION, 0));
    cluster.servers.forEach(server -> server.restartWithRouting(olderRouting));
    assertBecomesUnready(client, "revision 2, expected at least 3");
  }

  @Test
  void refusesToStartWithAnotherClusterThanTheConfiguredOne(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("client.yaml"), "cluster_id: earlier");
    assertThatThrownBy(() ->
            cluster.connectClient(
                builder -> builder.configFile(file).bootstrapTimeout(Duration.ofSeconds(2))))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("cluster 'test', expected 'earlier'");
  }

  private static void assertBecomesUnready(EmbeddedClient client, String expectedReason) {
    waitUntil(() -> String.valueOf(client.findReadinessFailure()).contains(expectedReason));
    assertThatThrownBy(() -> client.get(TABLE, "key"))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining(expectedReason);
  }
}

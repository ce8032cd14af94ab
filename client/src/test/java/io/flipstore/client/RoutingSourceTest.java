package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.routing.Routing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RoutingSourceTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startServers() {
    cluster.startServers("a", "a", "b", "b");
  }

  @Test
  void startsFromFreshServerWhenBootstrapServerIsStale() {
    cluster.servers.subList(0, 3).forEach(server -> server.routingAgeMillis = 60_000);
    cluster.servers.get(3).publishRouting(cluster.createRouting(2, Map.of("a", 2L)));
    FlipstoreClient client =
        cluster.connectClient(builder -> builder.bootstrap(cluster.servers.get(0).getAddress()));
    assertThat(client.get(TABLE, "key").version()).isEqualTo(2);
  }

  @Test
  void startsDuringCoordinatorOutage() {
    cluster.servers.forEach(server -> server.routingAgeMillis = 60_000);
    assertThat(cluster.connectClient().get(TABLE, "key").version()).isEqualTo(1);
  }

  @Test
  void startsWhenMostBootstrapServersAreUnresponsive() {
    cluster.servers.subList(1, 4).forEach(server -> server.isUnresponsive = true);
    assertThat(cluster.connectClient().get(TABLE, "key").version()).isEqualTo(1);
  }

  @Test
  void namesUnreachableBootstrapServers() {
    cluster.servers.forEach(ScriptedServer::simulateCrash);
    assertThatThrownBy(
            () -> cluster.connectClient(builder -> builder.bootstrapTimeout(Duration.ofSeconds(2))))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("127.0.0.1:");
  }

  @Test
  void replacesUnresponsiveAndStaleSources() {
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> cluster.servers.stream().filter(ScriptedServer::hasSubscriber).count() == 2);
    List<ScriptedServer> sources =
        cluster.servers.stream().filter(ScriptedServer::hasSubscriber).toList();
    sources.get(0).isUnresponsive = true;
    sources.get(1).routingAgeMillis = 60_000;
    Routing routing = cluster.createRouting(2, Map.of("a", 2L));
    cluster.servers.stream()
        .filter(server -> !sources.contains(server))
        .forEach(server -> server.publishRouting(routing));
    cluster.waitForRouting(client);
    waitUntil(() -> sources.stream().noneMatch(ScriptedServer::hasSubscriber));
    assertThat(client.getMetrics().routingRevision()).isEqualTo(routing.revision());
  }

  @Test
  void asksOtherServersWhenItsSourcesLackTheVersionOfAToken() {
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> cluster.servers.stream().filter(ScriptedServer::hasSubscriber).count() == 2);
    // The sources look healthy, so the client has no other reason to replace them.
    Routing routing = cluster.createRouting(2, Map.of("a", 1L, "b", 2L));
    cluster.servers.stream()
        .filter(server -> !server.hasSubscriber())
        .forEach(server -> server.publishRouting(routing));
    assertThat(client.get(TABLE, "key", 2).version()).isEqualTo(2);
    waitUntil(() -> cluster.servers.stream().filter(ScriptedServer::hasSubscriber).count() == 2);
  }

  @Test
  void leavesStaleZoneOfLargeClusterWhileTokenLookupsWait() {
    cluster.startServers("abc".repeat(12).split(""));
    FlipstoreClient client =
        cluster.connectClient(builder -> builder.bootstrap(cluster.servers.get(0).getAddress()));
    Routing routing = cluster.createRouting(2, Map.of("a", 1L, "b", 2L));
    List<ScriptedServer> staleServers = new ArrayList<>();
    for (int number = 0; number < cluster.servers.size(); number++) {
      ScriptedServer server = cluster.servers.get(number);
      if (routing.servers().get(number).zone().equals("a") || server.hasSubscriber()) {
        server.routingAgeMillis = 60_000;
        staleServers.add(server);
      }
    }
    cluster.servers.stream()
        .filter(server -> !staleServers.contains(server))
        .forEach(server -> server.publishRouting(routing));
    assertThat(client.get(TABLE, "key", 2).version()).isEqualTo(2);
  }

  @Test
  void connectsOnlyWithinZoneOfLargeCluster() {
    cluster.startServers("abc".repeat(40).split(""));
    FlipstoreClient client =
        cluster.connectClient(builder -> builder.bootstrap(cluster.servers.get(0).getAddress()));
    waitUntil(() -> client.getMetrics().connectionCount() >= 42);
    // One more connection may lead to a routing source in another zone.
    assertThat(cluster.servers.stream().mapToInt(ScriptedServer::getConnectionCount).sum())
        .isBetween(42, 43);
  }
}

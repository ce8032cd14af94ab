package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.Routing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ShortTimeoutTokenTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  /** The lookup ends at once, so it almost never spans a periodic check of the client. */
  @Test
  void asksOtherServersAsSoonAsALookupWaitsForRouting() {
    cluster.startServers("a", "a", "b", "b");
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> cluster.servers.stream().filter(ScriptedServer::hasSubscriber).count() == 2);
    // The sources look healthy, so the client has no other reason to replace them.
    List<ScriptedServer> others =
        cluster.servers.stream().filter(server -> !server.hasSubscriber()).toList();
    Routing routing = cluster.createRouting(2, Map.of("a", 1L, "b", 2L));
    others.forEach(server -> server.publishRouting(routing));

    waitUntil(() -> {
      CompletableFuture<?> lookup = client.getAsync(TABLE, new byte[1], 2, Duration.ofNanos(1));
      lookup.exceptionally(failure -> null).join();
      // The pause keeps the share of the time in which a lookup waits below one in a thousand.
      Thread.sleep(1000);
      return client.getMetrics().routingRevision() == routing.revision();
    });

    assertThat(client.get(TABLE, "key", 2).version()).isEqualTo(2);
  }
}

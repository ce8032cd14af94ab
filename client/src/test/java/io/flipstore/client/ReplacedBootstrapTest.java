package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.ServerState;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only server in {@code bootstrap} has been replaced while a client was running. */
class ReplacedBootstrapTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  private String bootstrap;
  private FlipstoreClient runningClient;

  @BeforeEach
  void replaceBootstrapServer() {
    cluster.startServers("a");
    bootstrap = cluster.servers.get(0).getAddress();
    runningClient = cluster.connectClient();
    cluster.startServers("a");
    cluster.setServerState(0, ServerState.UNAVAILABLE);
    cluster.publishVersions(1, Map.of("a", 1L));
    cluster.waitForRouting(runningClient);
    cluster.servers.get(0).simulateCrash();
  }

  @Test
  void runningClientReadsFromTheReplacement() {
    assertThat(runningClient.get(TABLE, "key").version()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "A client stores nothing, so bootstrap is its only source of addresses",
      withExceptions = UnavailableException.class)
  void restartedClientReadsFromTheReplacement() {
    runningClient.close();

    FlipstoreClient client =
        cluster.connectClient(
            builder -> builder.bootstrap(bootstrap).bootstrapTimeout(Duration.ofMillis(500)));

    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
  }
}

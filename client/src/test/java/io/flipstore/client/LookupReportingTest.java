package io.flipstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.wire.ErrorCode;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LookupReportingTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void clientsOfAZoneReportToAtMostFourOfItsServers() {
    cluster.startServers("a", "a", "a", "a", "a", "a", "a", "a", "a", "a", "a", "a", "b", "b");
    for (int index = 0; index < 40; index++) {
      cluster.connectClient().get(ScriptedCluster.TABLE, "key");
    }

    ScriptedCluster.waitUntil(() -> LongStream.of(getReportedCounts()).sum() == 40);
    assertThat(LongStream.of(getReportedCounts()).filter(count -> count > 0))
        .hasSizeLessThanOrEqualTo(4);
    assertThat(getReportedCounts()).endsWith(0, 0);
  }

  @Test
  void failuresDuringAnOutageAreReportedAfterIt() {
    cluster.startServers("a");
    ScriptedServer server = cluster.servers.get(0);
    FlipstoreClient client = cluster.connectClient();
    server.simulateCrash();
    assertThatThrownBy(() -> client.get(ScriptedCluster.TABLE, "key"))
        .isInstanceOf(UnavailableException.class);
    ScriptedCluster.waitUntil(() -> client.getMetrics().connectionCount() == 0);

    server.isRefusing = false;

    ScriptedCluster.waitUntil(() -> server.reportedCallCount.get() == 1);
  }

  @Test
  void failuresAreNotReportedToIdleServersThatMayBePaused() throws InterruptedException {
    cluster.startServers("a", "b");
    for (ScriptedServer server : cluster.servers) {
      server.lookupHandler =
          lookup -> {
            lookup.sendError(ErrorCode.READ_FAILED, 0);
            server.isUnresponsive = true;
          };
    }
    FlipstoreClient client =
        cluster.connectClient(builder -> builder.pingInterval(ScriptedCluster.LONG_DURATION));
    cluster.waitForConnections(client);

    assertThatThrownBy(() -> client.get(ScriptedCluster.TABLE, "key"))
        .isInstanceOf(FlipstoreException.class);
    Thread.sleep(6_500); // Longer than the interval between reports.
    assertThat(getReportedCounts()).containsOnly(0);
  }

  private long[] getReportedCounts() {
    return cluster.servers.stream().mapToLong(server -> server.reportedCallCount.get()).toArray();
  }
}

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
    cluster.servers.forEach(server -> server.acceptsReports = true);
    for (int index = 0; index < 40; index++) {
      cluster.connectClient().get(ScriptedCluster.TABLE, "key");
    }

    ScriptedCluster.waitUntil(() -> LongStream.of(getReportedCounts()).sum() == 40);
    assertThat(LongStream.of(getReportedCounts()).filter(count -> count > 0))
        .hasSizeLessThanOrEqualTo(4);
    assertThat(getReportedCounts()).endsWith(0, 0);
  }

  @Test
  void serversOfAnOlderReleaseReceiveNoReports() {
    cluster.startServers("a", "a", "b");
    cluster.servers.get(2).acceptsReports = true;
    FlipstoreClient client = cluster.connectClient();
    cluster.waitForConnections(client);
    client.get(ScriptedCluster.TABLE, "key");

    ScriptedCluster.waitUntil(() -> LongStream.of(getReportedCounts()).sum() > 0);
    assertThat(getReportedCounts()).containsExactly(0, 0, 1);
  }

  @Test
  void failuresDuringAnOutageAreReportedAfterIt() {
    cluster.startServers("a");
    ScriptedServer server = cluster.servers.get(0);
    server.acceptsReports = true;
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
    ScriptedServer collector = cluster.servers.get(1);
    collector.acceptsReports = true;
    cluster.setLookupHandlers(lookup -> lookup.sendError(ErrorCode.READ_FAILED, 0));
    collector.lookupHandler =
        lookup -> {
          lookup.sendError(ErrorCode.READ_FAILED, 0);
          collector.isUnresponsive = true;
        };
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

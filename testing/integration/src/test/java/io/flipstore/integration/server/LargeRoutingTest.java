package io.flipstore.integration.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.UnavailableException;
import io.flipstore.client.UnknownTableException;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.ReplicaLists;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.runtime.ByteSize;
import io.flipstore.server.lookup.LookupServer;
import io.flipstore.server.lookup.LookupSettings;
import io.flipstore.server.lookup.LookupTransport;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.routing.RoutingValidity;
import io.flipstore.server.lookup.system.BootClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Connects a real client to a real lookup port whose routing exceeds the largest frame. */
class LargeRoutingTest {
  private static final ReplicaLists PARTITIONS =
      ReplicaLists.copyOf(
          Collections.nCopies(2048, Collections.nCopies(6, new Replica(999, true))));

  private final RoutingLog log = new RoutingLog();

  @Test
  void clientStartsFromLargeSnapshotAndFollowsLargeDeltas() throws IOException {
    LookupEndpoint endpoint =
        new LookupEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new HelloReply("cluster", "server"),
            null,
            _ -> ReadableTables.ALL);
    LookupSettings settings =
        new LookupSettings(1, LookupTransport.NIO, false, new ByteSize(1 << 20), 0);
    try (LookupServer server = new LookupServer(settings, endpoint, log, (_, _) -> {})) {
      String address = "127.0.0.1:" + server.listen().getPort();
      publishTables(server, address, 600);
      assertThat(log.getUpdatesSince(0).getFirst().length).isGreaterThan(Frames.MAX_REPLY_BYTES);

      try (FlipstoreClient client =
          FlipstoreClient.builder()
              .bootstrap(address)
              .zone("a")
              .bootstrapTimeout(Duration.ofMinutes(1))
              .build()) {
        waitForTable(client, 599);
        publishTables(server, address, 610);
        publishTables(server, address, 620);
        waitForTable(client, 619);
      }
    }
  }

  /** The replicas are on no registered server, so a table that the client knows is unavailable. */
  private static void waitForTable(FlipstoreClient client, int index) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThatThrownBy(() -> client.get("table-" + index, "key"))
                .isInstanceOf(UnavailableException.class));
    assertThatThrownBy(() -> client.get("table-" + (index + 1), "key"))
        .isInstanceOf(UnknownTableException.class);
  }

  private void publishTables(LookupServer server, String address, int tableCount) {
    Map<String, TableRouting> tables = new HashMap<>();
    for (int index = 0; index < tableCount; index++) {
      String name = "table-" + index;
      var version =
          new VersionRouting(1, new BuildId(index), 0, VersionPhase.ACTIVATED, PARTITIONS);
      tables.put(name, new TableRouting(name, Map.of("a", 1L), List.of(version)));
    }
    ServerInfo self = new ServerInfo(0, "server", "a", 0, address, "", ServerState.SERVING);
    log.publish(new Routing("cluster", tableCount, Map.of(0, self), Map.of(), tables));
    server.confirmRouting(RoutingValidity.createWithExpiry(BootClock.readNanos(), Long.MAX_VALUE));
  }
}

package io.flipstore.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.flipstore.adminapi.witness.ServerWitness;
import io.flipstore.coordinator.ensemble.DiskSummary;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@link ServerWitnesses} against servers that answer over HTTP. */
class WitnessQueryTest {
  private static final String CLUSTER_ID = "cluster";

  private final RoutingLog log = new RoutingLog();
  private final List<HttpServer> httpServers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    httpServers.forEach(server -> server.stop(0));
  }

  @Test
  void answerOnAReusedAddressCountsOnlyForTheServerThatSentIt() throws IOException {
    String reusedAddress = startWitness(CLUSTER_ID, "a-0");
    String otherAddress = startWitness(CLUSTER_ID, "b-0");
    String foreignAddress = startWitness("another cluster", "b-1");
    Map<Integer, ServerInfo> servers =
        Map.of(
            0, new ServerInfo(0, "a-0", "a", 0, "", reusedAddress, ServerState.SERVING),
            1, new ServerInfo(1, "b-0", "b", 0, "", otherAddress, ServerState.SERVING),
            2, new ServerInfo(2, "b-1", "b", 0, "", foreignAddress, ServerState.SERVING),
            3, new ServerInfo(3, "c-0", "c", 0, "", reusedAddress, ServerState.UNAVAILABLE));
    log.publish(new Routing(CLUSTER_ID, 1, servers, Map.of(), Map.of()));
    ServerWitnesses witnesses =
        new ServerWitnesses(
            Configuration.createEmpty().withOverrides(List.of("cluster_id=" + CLUSTER_ID)));
    DiskSummary disk = new DiskSummary(0, 0, 0, 0, List.of(reusedAddress));

    // A request has a timeout of one second, which a busy machine can miss.
    ServerWitnesses.Responses responses =
        Awaitility.await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> witnesses.queryServers(disk), round -> round.answeredIds().size() >= 2);

    assertThat(responses.answeredIds()).containsExactlyInAnyOrder("a-0", "b-0");
    assertThat(responses.hasMajority()).isFalse();
  }

  /** Returns the address of a server that reports the routing of {@link #log}. */
  private String startWitness(String clusterId, String serverId) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    httpServers.add(server);
    server.createContext(
        ServerWitness.PATH,
        exchange -> {
          try (exchange) {
            byte[] body =
                Json.toBytes(
                    new ServerWitness(
                        clusterId, serverId, 1, log.getUpdatesSince(0).getFirst(), 0));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    return "127.0.0.1:" + server.getAddress().getPort();
  }
}

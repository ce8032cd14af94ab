package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.Lane;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections to one address, which open at time 0 and may lead to another server. */
class ServerIdMismatchTest {
  private static final String ADDRESS = "first.test:1";
  private static final String OTHER_ADDRESS = "second.test:1";
  private static final long LATER_NANOS = SECONDS.toNanos(6);

  private final List<String> closedConnections = new ArrayList<>();
  private final ConnectionPool pool =
      new ConnectionPool(
          new TransportState(
              ClientSettings.parseValues(Map.of("bootstrap", ADDRESS)), new RoutingLog(0)),
          new EmbeddedChannel().eventLoop(),
          /* listener= */ null,
          (endpoint, unusedPool, unusedNanos) -> createConnection(endpoint),
          /* network= */ null,
          new SplittableRandom(1),
          /* clock= */ () -> 0);
  private String mainServerId = "server-0";
  private String largeValueServerId = "server-0";

  @ParameterizedTest
  @ValueSource(strings = {"server-1", "decommissioned"})
  void closesConnectionToAnotherServerAfterItCouldSendNewerRouting(String serverId) {
    mainServerId = serverId;
    openConnections(ServerState.SERVING, ADDRESS, OTHER_ADDRESS);

    pool.maintainConnections(SECONDS.toNanos(4));
    assertThat(closedConnections).isEmpty();

    pool.maintainConnections(LATER_NANOS);
    assertThat(closedConnections).containsExactly("main");
  }

  @Test
  void closesLargeValueConnectionToAnotherServer() {
    largeValueServerId = "server-1";
    openConnections(ServerState.SERVING, ADDRESS, OTHER_ADDRESS);

    pool.maintainConnections(LATER_NANOS);

    assertThat(closedConnections).containsExactly("large values");
  }

  @Test
  void keepsConnectionsIfNewerRoutingHasTheExchangedAddresses() {
    mainServerId = "server-1";
    largeValueServerId = "server-1";
    openConnections(ServerState.SERVING, ADDRESS, OTHER_ADDRESS);
    applyRouting(ServerState.SERVING, OTHER_ADDRESS, ADDRESS);

    pool.maintainConnections(LATER_NANOS);

    assertThat(closedConnections).isEmpty();
  }

  @Test
  void keepsConnectionsOfAnAddressWithTwoServers() {
    largeValueServerId = "server-1";
    openConnections(ServerState.SERVING, ADDRESS, ADDRESS);

    pool.maintainConnections(LATER_NANOS);

    assertThat(closedConnections).isEmpty();
  }

  @Test
  void keepsConnectionsToALoadBalancer() {
    openConnections(ServerState.SERVING, OTHER_ADDRESS);

    pool.maintainConnections(LATER_NANOS);

    assertThat(closedConnections).isEmpty();
  }

  @Test
  void keepsConnectionUntilTheAddressHasAnAvailableServer() {
    mainServerId = "server-1";
    openConnections(ServerState.UNAVAILABLE, ADDRESS, OTHER_ADDRESS);

    pool.maintainConnections(LATER_NANOS);
    assertThat(closedConnections).isEmpty();

    applyRouting(ServerState.SERVING, ADDRESS, OTHER_ADDRESS);
    pool.maintainConnections(LATER_NANOS);
    assertThat(closedConnections).containsExactly("main");
  }

  private void openConnections(ServerState state, String... addresses) {
    applyRouting(state, addresses);
    for (Endpoint endpoint : pool.listEndpoints()) {
      if (endpoint.address.equals(ADDRESS)) {
        endpoint.acquireConnection(0);
        endpoint.acquireConnection(Lane.LARGE_VALUE, 0);
      }
    }
  }

  private void applyRouting(ServerState state, String... addresses) {
    Map<Integer, ServerInfo> servers = new HashMap<>();
    for (int number = 0; number < addresses.length; number++) {
      servers.put(
          number, new ServerInfo(number, "server-" + number, "a", 0, addresses[number], "", state));
    }
    pool.applyRouting(new Routing("test", 1, servers, Map.of(), Map.of()), 0);
  }

  private Connection createConnection(Endpoint endpoint) {
    if (endpoint.address.equals(ADDRESS)) {
      endpoint.serverId = endpoint.isForLargeValues ? largeValueServerId : mainServerId;
    }
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "isEstablished" -> true;
                  case "getReplyWaitNanos", "getNanosSinceInput" -> 0L;
                  case "close" ->
                      closedConnections.add(endpoint.isForLargeValues ? "large values" : "main");
                  default -> null;
                });
  }
}

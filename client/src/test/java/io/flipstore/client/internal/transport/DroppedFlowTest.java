package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.Lane;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The connection for large values while the server's main connection has stalled since time 0. */
class DroppedFlowTest {
  private static final String ADDRESS = "127.0.0.1:1";
  private static final long NOW_NANOS = SECONDS.toNanos(6);

  private final List<String> closedConnections = new ArrayList<>();
  private boolean isHostReachable;
  private long lastValueInputNanos;

  @Test
  void closesIdleConnectionForLargeValuesWithTheMainConnection() {
    runMaintenance();

    assertThat(closedConnections).containsExactlyInAnyOrder("main", "large values");
  }

  @Test
  void keepsConnectionThatReceivesALargeValue() {
    lastValueInputNanos = NOW_NANOS - SECONDS.toNanos(1);

    runMaintenance();

    assertThat(closedConnections).containsExactly("main");
  }

  @Test
  void keepsBothConnectionsToAPausedServer() {
    isHostReachable = true;

    runMaintenance();

    assertThat(closedConnections).isEmpty();
  }

  private void runMaintenance() {
    TransportState state =
        new TransportState(
            ClientSettings.parseValues(Map.of("bootstrap", ADDRESS)), new RoutingLog(0));
    ConnectionPool pool =
        new ConnectionPool(
            state,
            new EmbeddedChannel().eventLoop(),
            /* listener= */ null,
            (opened, unusedPool, unusedNanos) -> createConnection(opened.isForLargeValues),
            /* network= */ null,
            new SplittableRandom(1),
            /* clock= */ () -> 0);
    Endpoint endpoint = new Endpoint(ADDRESS, /* isForLargeValues= */ false, pool, 0);
    endpoint.acquireConnection(0);
    endpoint.acquireConnection(Lane.LARGE_VALUE, 0);
    endpoint.maintainer.maintainConnection(NOW_NANOS);
  }

  private Connection createConnection(boolean isForLargeValues) {
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "isEstablished" -> true;
                  case "isHostReachable" -> isHostReachable;
                  case "getReplyWaitNanos" -> isForLargeValues ? 0L : NOW_NANOS;
                  case "getNanosSinceInput" ->
                      NOW_NANOS - (isForLargeValues ? lastValueInputNanos : 0);
                  case "close" -> closedConnections.add(isForLargeValues ? "large values" : "main");
                  default -> null;
                });
  }
}

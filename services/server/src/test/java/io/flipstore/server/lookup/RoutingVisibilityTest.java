package io.flipstore.server.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.runtime.ByteSize;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RoutingVisibilityTest {
  @Test
  @ExpectedToFail(
      value = "All subscribers share one sequence of routing revisions and deltas",
      withExceptions = AssertionError.class)
  void subscriptionNamesOnlyTheTablesOfItsToken() throws IOException {
    RoutingLog serverLog = new RoutingLog();
    serverLog.publish(
        new Routing(
            "cluster",
            1,
            Map.of(),
            Map.of(),
            Map.of(
                "table", new TableRouting("table", Map.of(), List.of()),
                "other", new TableRouting("other", Map.of(), List.of()))));
    LookupEndpoint endpoint =
        new LookupEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new HelloReply("cluster", "server"),
            null,
            _ -> ReadableTables.of("table"));
    LookupSettings settings = new LookupSettings(1, LookupTransport.NIO, false, new ByteSize(0), 0);
    RoutingLog clientLog = new RoutingLog();
    try (LookupServer server = new LookupServer(settings, endpoint, serverLog, (_, _) -> {});
        BlockingConnection connection = new BlockingConnection(server.listen())) {
      connection.sendFrames(new Hello("reader")::writeFrame);
      connection.receiveFrame();
      connection.sendFrames(new Subscription(0, Subscription.LargeUpdateMode.OMIT)::writeFrame);
      RoutingPush.readPayload(Frames.slicePayload(connection.receiveFrame(), 0))
          .updates()
          .forEach(clientLog::applyUpdate);
    }

    assertThat(clientLog.getRouting().tables()).containsOnlyKeys("table");
  }
}

package io.flipstore.server.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingFollower;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.protocol.wire.Subscription.LargeUpdateMode;
import io.flipstore.runtime.ByteSize;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.ReadAuthorizer;
import io.flipstore.server.lookup.routing.RoutingValidity;
import io.flipstore.server.lookup.system.BootClock;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RoutingVisibilityTest {
  private static final Subscription FULL_ROUTING = new Subscription(0, LargeUpdateMode.OMIT);

  private final RoutingLog serverLog = new RoutingLog();
  private final RoutingLog clientLog = new RoutingLog(0);
  private final RoutingFollower follower = new RoutingFollower(clientLog);
  private volatile ReadableTables readable = ReadableTables.of("table-0");
  @AutoClose private LookupServer server;
  @AutoClose private BlockingConnection connection;

  @Test
  void subscriptionNamesOnlyTheTablesOfItsToken() throws IOException {
    connectClient(false);
    subscribeToView(LargeUpdateMode.OMIT);
    receivePush();
    assertThat(clientLog.getRouting().tables()).containsOnlyKeys("table-0");

    publishTables(2, 3);
    receivePushOfRevision(2);
    assertThat(clientLog.getRouting().revision()).isEqualTo(2);
    assertThat(clientLog.getRouting().tables()).containsOnlyKeys("table-0");
  }

  @Test
  void viewFollowsTheTokensRightsWithoutANewRevision() throws IOException {
    connectClient(false);
    subscribeToView(LargeUpdateMode.OMIT);
    receivePush();

    readable = ReadableTables.of("table-1");
    while (!clientLog.getRouting().getReadableTables().equals(readable)) {
      receivePush();
    }
    assertThat(clientLog.getRouting().tables()).containsOnlyKeys("table-1");
    assertThat(clientLog.getRouting().revision()).isEqualTo(1);
  }

  @Test
  void updateThatExceedsAPacketIsSentOnlyOnRequest() throws IOException {
    readable = ReadableTables.ALL;
    connectClient(false);
    subscribeToView(LargeUpdateMode.OMIT);
    receivePush();

    publishTables(2, 200);
    assertThat(receivePushOfRevision(2).updates()).isEmpty();
    subscribeToView(LargeUpdateMode.FRAGMENT_ONCE);
    while (clientLog.getRouting().revision() < 2) {
      receivePush();
    }
    assertThat(clientLog.getRouting().tables()).hasSize(200);
  }

  @Test
  void clientOfThePreviousReleaseGetsTheFullRouting() throws IOException {
    connectClient(false);
    connection.sendFrames(FULL_ROUTING::writeFrame);
    RoutingLog previousReleaseLog = new RoutingLog(0);
    receivePush().updates().forEach(previousReleaseLog::applyUpdate);
    assertThat(previousReleaseLog.getRouting()).isEqualTo(serverLog.getRouting());
  }

  @Test
  void fullRoutingNeedsATokenForAllTablesIfUnreadableOnesAreHidden() throws IOException {
    readable = ReadableTables.ALL;
    connectClient(true);
    connection.sendFrames(FULL_ROUTING::writeFrame);
    assertThat(receivePush().updates()).isNotEmpty();

    readable = ReadableTables.of("table-0");
    ByteBuf frame;
    do {
      frame = connection.receiveFrame();
    } while (Frames.getType(frame, 0) == FrameType.ROUTING);
    assertThat(ErrorReply.readPayload(Frames.slicePayload(frame, 0)).code())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void viewNeedsNoTokenForAllTablesIfUnreadableOnesAreHidden() throws IOException {
    connectClient(true);
    subscribeToView(LargeUpdateMode.OMIT);
    receivePush();
    assertThat(clientLog.getRouting().tables()).containsOnlyKeys("table-0");
  }

  private void connectClient(boolean hidesUnreadableTables) throws IOException {
    LookupEndpoint endpoint =
        new LookupEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new HelloReply("cluster", "server"),
            null,
            new ReadAuthorizer() {
              @Override
              public ReadableTables findReadableTables(String tokenHash) {
                return readable;
              }

              @Override
              public boolean hidesUnreadableTables() {
                return hidesUnreadableTables;
              }
            });
    LookupSettings settings = new LookupSettings(1, LookupTransport.NIO, false, new ByteSize(0), 0);
    server = new LookupServer(settings, endpoint, serverLog, (_, _) -> {});
    connection = new BlockingConnection(server.listen());
    publishTables(1, 2);
    connection.sendFrames(new Hello("reader")::writeFrame);
    connection.receiveFrame();
  }

  private void publishTables(long revision, int tableCount) {
    Map<String, TableRouting> tables =
        IntStream.range(0, tableCount)
            .mapToObj(index -> new TableRouting("table-" + index, Map.of(), List.of()))
            .collect(Collectors.toMap(TableRouting::name, table -> table));
    serverLog.publish(new Routing("cluster", revision, Map.of(), Map.of(), tables));
    server.confirmRouting(RoutingValidity.createWithExpiry(BootClock.readNanos(), Long.MAX_VALUE));
  }

  private void subscribeToView(LargeUpdateMode mode) throws IOException {
    connection.sendFrames(new Subscription(0, mode, true, follower.getViewPosition())::writeFrame);
  }

  private RoutingPush receivePush() throws IOException {
    RoutingPush push = RoutingPush.readPayload(Frames.slicePayload(connection.receiveFrame(), 0));
    push.updates().forEach(follower::applyUpdate);
    return push;
  }

  private RoutingPush receivePushOfRevision(long revision) throws IOException {
    RoutingPush push;
    do {
      push = receivePush();
    } while (push.revision() < revision);
    return push;
  }
}

package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.recovery.LeaseOverride;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The age codes by which a starting sidecar decides whether a server counts toward its quorum. */
class RoutingAgeTest extends ServerFixture {
  @Test
  void reportsAnOverrideAsNoGrantedLease() throws IOException {
    TestServer server = startServerWithoutCoordinator();
    waitUntil(() -> assertThat(fetchAgeMillis(server)).isEqualTo(RoutingPush.AGE_WITHOUT_LEASE));

    new ServiceClient(createConfiguration(Right.ADMIN))
        .sendRequest(
            "POST",
            Addresses.getNextPortAddress(server.getLookupAddress()),
            "/v1/lease-override",
            new LeaseOverride(Duration.ofHours(1), "test", new byte[0]),
            Duration.ofSeconds(30));

    assertThat(fetchAgeMillis(server)).isEqualTo(RoutingPush.AGE_OVERRIDDEN);
  }

  @Test
  void reportsTheEndOfTheLeaseOnOneOfTwoActivatedVersions() throws IOException {
    coordinator.putVersion(2, uploadBuild(1), VersionPhase.ACTIVATED, 0);
    TestServer server = startServerWithoutCoordinator();

    waitUntil(() -> assertThat(fetchAgeMillis(server)).isEqualTo(RoutingPush.AGE_PARTLY_EXPIRED));
  }

  /** The server's lease on version 1 ends one second after its last answered heartbeat. */
  private TestServer startServerWithoutCoordinator() throws IOException {
    coordinator.putVersion(1, uploadBuild(1), VersionPhase.ACTIVATED, 0);
    coordinator.setLeaseMillis(1, 1000);
    TestServer server = startServer();
    coordinator.setReachable(false);
    return server;
  }

  private static int fetchAgeMillis(TestServer server) throws IOException {
    ByteBuf request = Unpooled.buffer();
    new Hello("").writeFrame(request);
    new Subscription(0, Subscription.LargeUpdateMode.OMIT).writeFrame(request);
    int port = URI.create("//" + server.getLookupAddress()).getPort();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(ByteBufUtil.getBytes(request));
      ByteBuf frame;
      do {
        frame = Unpooled.buffer().writeBytes(socket.getInputStream().readNBytes(Integer.BYTES));
        frame.writeBytes(socket.getInputStream().readNBytes(frame.getInt(0) - Integer.BYTES));
      } while (Frames.getType(frame, 0) != FrameType.ROUTING);
      return RoutingPush.readPayload(Frames.slicePayload(frame, 0)).ageMillis();
    }
  }
}

package io.flipstore.server.lookup.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.net.Transport;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacketSocketsTest {
  @Test
  void bindsAPortThatIsReleasedAfterTheFirstAttempt() throws IOException {
    try (DatagramSocket previous = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      InetSocketAddress address = (InetSocketAddress) previous.getLocalSocketAddress();

      List<PacketSocket> sockets =
          PacketSockets.bindSockets(
              Transport.NIO, address, /* loopCount= */ 1, new PacketStatistics(), previous::close);

      sockets.forEach(PacketSocket::close);
      assertThat(previous.isClosed()).isTrue();
      assertThat(sockets).hasSize(1);
    }
  }
}

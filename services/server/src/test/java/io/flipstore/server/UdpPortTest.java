package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.net.Addresses;
import java.io.IOException;
import java.net.DatagramSocket;
import org.junit.jupiter.api.Test;

class UdpPortTest extends ServerFixture {
  @Test
  void reportsWhetherItsUdpPortIsBound() throws IOException {
    TestServer server = startServer();
    assertThat(server.getLastHeartbeat().acceptsDatagrams()).isTrue();
    assertThat(server.readMetric("datagrams_enabled")).isEqualTo(1);
    server.stop();

    try (var _ = new DatagramSocket(Addresses.resolveAddress(server.getLookupAddress()))) {
      server.start();
    }

    assertThat(server.getLastHeartbeat().acceptsDatagrams()).isFalse();
    assertThat(server.getLastHeartbeat().identity().fallbacks())
        .anyMatch(fallback -> fallback.startsWith("UDP port"));
    assertThat(server.readMetric("datagrams_enabled")).isZero();
  }
}

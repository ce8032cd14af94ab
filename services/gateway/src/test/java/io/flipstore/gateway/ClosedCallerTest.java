package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.net.Transport;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClosedCallerTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();
  private final BlockingQueue<ScriptedClient.Call> calls = new LinkedBlockingQueue<>();

  @BeforeEach
  void startListeners() throws IOException {
    gateway.startListeners(null, null, false);
    gateway.client.callHandler = calls::add;
  }

  @Test
  void releasesAHalfClosedConnectionOnlyAfterAReset() throws Exception {
    assumeTrue(EmbeddedClient.TRANSPORT == Transport.EPOLL, "TCP_INFO needs the epoll transport");
    try (Socket socket = GatewayFixture.sendText(gateway.respPort, "VGET t:a 99\r\n")) {
      socket.shutdownOutput();
      calls.take();
      Thread.sleep(1500);
      assertThat(gateway.listeners.getConnectionCount()).isOne();
      // The close then sends a reset, as the caller's host does in reply to a keep-alive probe.
      socket.setSoLinger(true, 0);
    }

    await()
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(() -> assertThat(gateway.listeners.getConnectionCount()).isZero());
  }
}

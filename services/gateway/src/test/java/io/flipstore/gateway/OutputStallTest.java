package io.flipstore.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.net.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OutputStallTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();

  /** An event loop that was busy or descheduled runs its timers before it refills the socket. */
  @Test
  void reportsNoStallIfTheCallerHasTakenAllThatTheSocketHeld() throws Exception {
    gateway.startListeners(null, null, false);
    assumeTrue(EmbeddedClient.TRANSPORT == Transport.EPOLL, "TCP_INFO needs the epoll transport");
    CompletableFuture<Boolean> isStalled = new CompletableFuture<>();
    int port =
        gateway.listeners.bindAddress(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            (pipeline, queue) -> {
              queue.memory.outputWait.setWaiting(true);
              var _ =
                  pipeline
                      .channel()
                      .eventLoop()
                      .schedule(
                          () -> isStalled.complete(queue.memory.outputWait.isStalled()),
                          4 * StallTimer.INTERVAL_MILLIS,
                          MILLISECONDS);
            });

    try (Socket _ = GatewayFixture.sendText(port, "")) {
      assertThat(isStalled.get()).isFalse();
    }
  }
}

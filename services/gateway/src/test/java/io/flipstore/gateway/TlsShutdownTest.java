package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.SocketFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A socket read that returns only a part of a TLS record does not end the drain at shutdown. */
class TlsShutdownTest {
  /** Fills four TLS records, and fits the socket's receive buffer. */
  private static final int COMMAND_COUNT = 2400;

  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();
  private SocketFactory socketFactory;

  @BeforeEach
  @SuppressWarnings("deprecation") // Its replacement is in another artifact.
  void startListeners() throws Exception {
    var certificate = new io.netty.handler.ssl.util.SelfSignedCertificate();
    gateway.sslContext = SslContextBuilder.forServer(certificate.key(), certificate.cert()).build();
    JdkSslContext clientContext =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(certificate.cert())
                .build();
    socketFactory = clientContext.context().getSocketFactory();
    certificate.delete();
    gateway.startListeners(null, null, false);
  }

  @Test
  void answersRequestsThatAreStillInTheSocketAtShutdown() throws Exception {
    BlockingQueue<ScriptedClient.Call> calls = new LinkedBlockingQueue<>();
    gateway.client.callHandler = calls::add;
    try (Socket socket =
        socketFactory.createSocket(InetAddress.getLoopbackAddress(), gateway.respPort)) {
      socket.setSoTimeout(60_000);
      String pipeline = GatewayFixture.encodeCommands("GET t:abcdef").repeat(COMMAND_COUNT);
      socket.getOutputStream().write(pipeline.getBytes(ISO_8859_1));
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> calls.size() >= ReplyQueue.MAX_QUEUED_ITEMS / 2);
      CompletableFuture<?> closed = CompletableFuture.runAsync(gateway.listeners::close);

      // No lookup ends, so each request fails at the drain timeout.
      String replies = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      assertThat(replies.lines().count()).isEqualTo(COMMAND_COUNT);
      assertThat(replies.lines()).containsOnly("-UNAVAILABLE The gateway is shutting down");
      closed.join();
    }
  }
}

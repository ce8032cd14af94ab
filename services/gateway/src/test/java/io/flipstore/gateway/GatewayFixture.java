package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** The gateway's two ports on loopback, in front of a {@link ScriptedClient}. */
final class GatewayFixture implements AfterEachCallback {
  static final TokenStore TOKENS =
      new TokenStore(
          TokenSet.EMPTY.withToken("reader", "secret", List.of(Right.READ), List.of("t")));

  final ScriptedClient client = new ScriptedClient();
  private final EventLoopGroup eventLoops = BusyPollStrategy.createEventLoops(2, Duration.ZERO);
  MemoryBudget budget = MemoryBudget.createForHeap(512 << 20);
  SslContext sslContext;
  int maxConnections = 100;
  Listeners listeners;
  int respPort;
  int httpPort;

  void startListeners(FloorStore floors, TokenStore tokens, boolean isVersionTokenRequired)
      throws IOException {
    Backend backend =
        new Backend(client, Duration.ofSeconds(60), budget, floors, tokens, isVersionTokenRequired);
    Protocols protocols =
        new Protocols(
            backend,
            new BrowserGuard(true),
            new MonitoringEndpoints(new PrometheusRegistry(), () -> "no routing"));
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    listeners = new Listeners(eventLoops, backend, sslContext, maxConnections);
    respPort = listeners.bindAddress(address, protocols::addRespHandlers);
    httpPort = listeners.bindAddress(address, protocols::addHttpHandlers);
  }

  /** Sends {@code requests}, closes the output and returns all replies. */
  static String exchangeText(int port, String requests) throws IOException {
    try (Socket socket = sendText(port, requests)) {
      return readReplies(socket);
    }
  }

  static Socket sendText(int port, String requests) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(requests.getBytes(ISO_8859_1));
    return socket;
  }

  static String readReplies(Socket socket) throws IOException {
    socket.shutdownOutput();
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }

  /** Encodes commands whose words are separated by single spaces. */
  static String encodeCommands(String... commands) {
    StringBuilder encoded = new StringBuilder();
    for (String command : commands) {
      String[] words = command.split(" ", -1);
      encoded.append('*').append(words.length).append("\r\n");
      for (String word : words) {
        encoded.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
    }
    return encoded.toString();
  }

  /** Returns the replies to {@code commands}, with a space for each line break. */
  String runCommands(String... commands) throws IOException {
    return exchangeText(respPort, encodeCommands(commands)).replace("\r\n", " ").strip();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    listeners.close();
    try {
      // Every test also shows that its connections leak no part of the budget.
      client.failPendingCalls();
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> assertThat(budget.getUsedBytes()).isZero());
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}

package io.flipstore.gateway;

import static io.flipstore.gateway.GatewayFixture.encodeCommands;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthenticationLimitsTest {
  private final Backend backend =
      new Backend(
          new ScriptedClient(),
          Duration.ofSeconds(1),
          MemoryBudget.createForHeap(512 << 20),
          null,
          GatewayFixture.TOKENS,
          false);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ReplyQueue queue = new ReplyQueue(backend, channel, new LookupThrottle());
  private Protocols protocols;

  @BeforeEach
  void createProtocols() throws IOException {
    protocols =
        new Protocols(
            backend,
            new BrowserGuard(false),
            new MonitoringEndpoints(new PrometheusRegistry(), () -> null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"*2\r\n$4\r\nAUTH\r\n$2000000\r\n", "AUTH "})
  void closesUnfinishedCommandAtSizeLimit(String prefix) {
    protocols.addRespHandlers(channel.pipeline(), queue);
    exchangeText(prefix + "x".repeat(1000));
    assertThat(channel.isOpen()).isTrue();
    exchangeText("x".repeat(40_000));
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void boundsRepliesToPipelineWithoutToken() {
    protocols.addRespHandlers(channel.pipeline(), queue);
    assertThat(exchangeText("X\r\n".repeat(10_000)).lines())
        .hasSizeBetween(100, 200)
        .allMatch(line -> line.startsWith("-NOAUTH"));
    assertThat(channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "wrong"})
  void timeoutClosesOnlyUnauthenticatedConnection(String token) {
    protocols.addRespHandlers(channel.pipeline(), queue);
    exchangeText(encodeCommands("AUTH " + token));
    channel.advanceTimeBy(AuthenticationLimits.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isEqualTo(token.equals("secret"));
  }

  @Test
  void acceptsLargeCommandInSameReadAsToken() {
    protocols.addRespHandlers(channel.pipeline(), queue);
    String text = "x".repeat(50_000);
    assertThat(exchangeText(encodeCommands("AUTH secret", "ECHO " + text)))
        .isEqualTo("+OK\r\n$50000\r\n" + text + "\r\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Length: 2000000", "Transfer-Encoding: chunked"})
  void refusesBodyWithoutTokenAfterAuthenticatedRequest(String header) {
    protocols.addHttpHandlers(channel.pipeline(), queue);
    assertThat(exchangeText("GET /health/live HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n"))
        .startsWith("HTTP/1.1 200");
    assertThat(exchangeText("POST /v1/tables/t/batch HTTP/1.1\r\n" + header + "\r\n\r\n"))
        .startsWith("HTTP/1.1 401");
    assertThat(channel.isOpen()).isFalse();
  }

  private String exchangeText(String request) {
    channel.writeInbound(Unpooled.copiedBuffer(request, ISO_8859_1));
    StringBuilder response = new StringBuilder();
    while (channel.readOutbound() instanceof ByteBuf buffer) {
      response.append(buffer.toString(ISO_8859_1));
      buffer.release();
    }
    return response.toString();
  }
}

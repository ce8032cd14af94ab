package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.LookupResult;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every request that was received gets its own reply, in order. */
class DeliveryTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();
  private final BlockingQueue<ScriptedClient.Call> calls = new LinkedBlockingQueue<>();

  @BeforeEach
  void startListeners() throws IOException {
    gateway.startListeners(null, null, false);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void answersAPipelineThatIsWrittenBeforeAnyReplyIsRead() throws IOException {
    String key = "k".repeat(1000);
    int commandCount = 30_000;
    try (Socket socket =
        GatewayFixture.sendText(gateway.respPort, ("GET t:" + key + "\r\n").repeat(commandCount))) {
      assertThat(GatewayFixture.readReplies(socket).replace("$1000\r\n" + key + "\r\n", "."))
          .isEqualTo(".".repeat(commandCount));
    }
  }

  @Test
  void sendsMegabytesOfRepliesAfterAHalfClose() throws Exception {
    gateway.client.callHandler = calls::add;
    try (Socket socket = GatewayFixture.sendText(gateway.respPort, "GET t:a\r\n")) {
      socket.shutdownOutput();
      ScriptedClient.Call call = calls.take();
      // The gateway must see the end of the input first, and later a full send buffer.
      Thread.sleep(300);
      call.future().complete(List.of(new LookupResult(1, new byte[16_000_000])));
      Thread.sleep(300);
      assertThat(socket.getInputStream().readAllBytes().length)
          .isEqualTo(16_000_000 + "$16000000\r\n\r\n".length());
    }
  }

  @Test
  void answersRequestsThatAreStillInTheSocketAtShutdown() throws Exception {
    gateway.client.callHandler = calls::add;
    int commandCount = 4000;
    try (Socket socket =
            GatewayFixture.sendText(gateway.respPort, "GET t:a\r\n".repeat(commandCount));
        Socket idle = GatewayFixture.sendText(gateway.respPort, "PING\r\n")) {
      assertThat(idle.getInputStream().readNBytes(7)).hasSize(7);
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> calls.size() >= ReplyQueue.MAX_QUEUED_ITEMS / 2);
      CompletableFuture<?> closed = CompletableFuture.runAsync(gateway.listeners::close);
      assertThat(idle.getInputStream().read()).isEqualTo(-1);

      // No lookup ends, so each request fails at the drain timeout.
      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1).lines())
          .hasSize(commandCount)
          .containsOnly("-UNAVAILABLE The gateway is shutting down");
      closed.join();
    }
  }

  @ParameterizedTest
  @CsvSource({"2,100 Continue", "5000000,body_too_large"})
  void answersAnExpectationAfterEarlierRequests(int bodyBytes, String expectedText)
      throws Exception {
    gateway.client.callHandler = calls::add;
    try (Socket socket =
        GatewayFixture.sendText(
            gateway.httpPort,
            "GET /v1/tables/t/keys/first HTTP/1.1\r\n\r\n"
                + "POST /v1/tables/t/batch HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: "
                + bodyBytes
                + "\r\n\r\n")) {
      calls.take().completeAt(1);
      assertThat(GatewayFixture.readReplies(socket))
          .startsWith("HTTP/1.1 200")
          .containsSubsequence("first", expectedText);
    }
  }

  @Test
  void answersBatchesBesideOnesThatWaitForAVersion() throws Exception {
    gateway.client.callHandler = calls::add;
    String keys = " t:a".repeat(LookupThrottle.MAX_PENDING_KEYS);
    // One for each event loop.
    try (Socket _ =
            GatewayFixture.sendText(
                gateway.respPort, GatewayFixture.encodeCommands("VMGET 99" + keys));
        Socket _ =
            GatewayFixture.sendText(
                gateway.respPort, GatewayFixture.encodeCommands("VMGET 99" + keys))) {
      for (ScriptedClient.Call call : List.of(calls.take(), calls.take())) {
        call.eventLoop().execute(call.observer()::recordRoutingWait);
      }
      gateway.client.callHandler = call -> call.completeAt(1);
      assertThat(gateway.runCommands("EXISTS" + keys)).isEqualTo(":2048");
      gateway.client.failPendingCalls();
    }
  }

  @Test
  void countsTheWaitBehindOtherBatchesTowardTheTimeout() throws Exception {
    gateway.client.callHandler = calls::add;
    String batch =
        GatewayFixture.encodeCommands("EXISTS" + " t:a".repeat(LookupThrottle.MAX_PENDING_KEYS));
    try (Socket _ = GatewayFixture.sendText(gateway.respPort, batch);
        Socket _ = GatewayFixture.sendText(gateway.respPort, batch)) {
      List<ScriptedClient.Call> started = List.of(calls.take(), calls.take());
      gateway.client.callHandler = call -> call.completeAt(1);
      String body = "{\"keys\":[" + "\"a\",".repeat(100) + "\"a\"]}";

      assertThat(
              GatewayFixture.exchangeText(
                  gateway.httpPort,
                  "POST /v1/tables/t/batch?timeout=100ms HTTP/1.1\r\nContent-Length: "
                      + body.length()
                      + "\r\n\r\n"
                      + body))
          .containsSubsequence("HTTP/1.1 503", "overloaded");
      assertThat(gateway.runCommands("MGET t:a t:b")).isEqualTo("*2 $1 a $1 b");
      started.forEach(call -> call.completeAt(1));
    }
  }
}

package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.LookupResult;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ReplyQueueTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();
  @TempDir Path directory;
  private final BlockingQueue<ScriptedClient.Call> calls = new LinkedBlockingQueue<>();

  @BeforeEach
  void startListeners() throws IOException {
    gateway.startListeners(new FloorStore(directory, "cluster"), null, false);
  }

  @Test
  void repeatsLookupThatWouldFollowNewerVersion() throws Exception {
    gateway.client.callHandler = calls::add;
    try (Socket socket = GatewayFixture.sendText(gateway.respPort, "VGET t:a\r\nVGET t:b\r\n")) {
      ScriptedClient.Call first = calls.take();
      calls.take().completeAt(1);
      first.completeAt(2);
      calls.take().completeAt(2);
      assertThat(GatewayFixture.readReplies(socket).lines())
          .containsExactly("*2", ":2", "$1", "a", "*2", ":2", "$1", "b");
    }
    try (FloorStore reloaded = new FloorStore(directory, "cluster")) {
      assertThat(reloaded.getSavedFloors()).isEqualTo(Map.of("t", 2L));
    }
  }

  @Test
  void holdsBackABatchWhileTheClientHasItsLimitOfKeys() throws Exception {
    gateway.client.callHandler = calls::add;
    String batch =
        GatewayFixture.encodeCommands("EXISTS" + " t:a".repeat(LookupThrottle.MAX_PENDING_KEYS));
    // The gateway has two event loops, so the third connection shares one.
    try (Socket first = GatewayFixture.sendText(gateway.respPort, batch);
        Socket second = GatewayFixture.sendText(gateway.respPort, batch);
        Socket third = GatewayFixture.sendText(gateway.respPort, batch)) {
      List<ScriptedClient.Call> started = List.of(calls.take(), calls.take());
      assertThat(calls.poll(300, MILLISECONDS)).isNull();
      started.forEach(call -> call.completeAt(1));
      calls.take().completeAt(1);
      for (Socket socket : List.of(first, second, third)) {
        assertThat(GatewayFixture.readReplies(socket)).isEqualTo(":2048\r\n");
      }
    }
  }

  @Test
  void passesTheTimeoutOfAnHttpRequestToTheClient() throws IOException {
    String request = "GET /v1/tables/t/keys/a?timeout=%s HTTP/1.1\r\nHost: localhost\r\n\r\n";
    // The first lookup waits for the floor file, which may take longer than 7 ms.
    assertThat(gateway.runCommands("GET t:a")).isEqualTo("$1 a");
    assertThat(GatewayFixture.exchangeText(gateway.httpPort, request.formatted("7ms")))
        .startsWith("HTTP/1.1 200");
    assertThat(gateway.client.lastTimeout).hasMillis(7);
    assertThat(GatewayFixture.exchangeText(gateway.httpPort, request.formatted("soon")))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void withholdsVersionWhoseFloorCannotBeSaved() throws IOException {
    Path file = directory.resolve(FloorStore.FILE_NAME);
    Files.delete(file);
    Files.createDirectory(file);
    assertThat(gateway.runCommands("GET t:a")).startsWith("-FLOOR_NOT_SAVED");
    Files.delete(file);
    assertThat(gateway.runCommands("GET t:a")).isEqualTo("$1 a");
  }

  @Test
  void stopsReadingWhileQueueIsFullAndThenAnswersEverything() throws Exception {
    gateway.client.callHandler = calls::add;
    int requestCount = 30_000;
    try (Socket socket = GatewayFixture.sendText(gateway.respPort, "GET t:a\r\n")) {
      ScriptedClient.Call first = calls.take();
      gateway.client.callHandler = call -> call.completeAt(1);
      FutureTask<?> sender =
          new FutureTask<>(() -> {
            socket
                .getOutputStream()
                .write("GET t:a\r\n".repeat(requestCount - 1).getBytes(ISO_8859_1));
            return null;
          });
      Thread.ofPlatform().start(sender);
      await()
          .atMost(Duration.ofMinutes(1))
          .during(Duration.ofMillis(300))
          .untilAsserted(
              () -> assertThat(gateway.client.callCount).hasValueBetween(1000, requestCount / 2));
      first.completeAt(1);
      byte[] expected = "$1\r\na\r\n".repeat(requestCount).getBytes(ISO_8859_1);
      assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
    }
  }

  @Test
  void discardsLargeValuesBehindUnansweredRequestAndReadsThemAgain() throws Exception {
    gateway.client.callHandler = calls::add;
    String largeValue = "x".repeat(1 << 20);
    try (Socket socket = GatewayFixture.sendText(gateway.respPort, "GET t:a\r\n")) {
      ScriptedClient.Call first = calls.take();
      gateway.client.callHandler =
          call ->
              call.future().complete(List.of(new LookupResult(1, largeValue.getBytes(ISO_8859_1))));
      socket.getOutputStream().write("GET t:large\r\n".repeat(10).getBytes(ISO_8859_1));
      await().atMost(Duration.ofMinutes(1)).until(() -> gateway.client.callCount.get() == 11);
      first.completeAt(1);
      String expected = "$1\r\na\r\n" + ("$1048576\r\n" + largeValue + "\r\n").repeat(10);
      assertThat(socket.getInputStream().readNBytes(expected.length()))
          .isEqualTo(expected.getBytes(ISO_8859_1));
      assertThat(gateway.client.callCount).hasValue(11 + 6);
    }
  }

  @Test
  void sendsLargeRepliesWholeAndInOrderBesideAFrozenReader() throws IOException {
    String value = "0123456789".repeat(800_000);
    LookupResult result = new LookupResult(1, value.getBytes(ISO_8859_1));
    gateway.client.callHandler =
        call -> call.future().complete(Collections.nCopies(call.keys().size(), result));
    String body = "{\"keys\":[\"a\"]}";
    String httpRequests =
        "POST /v1/tables/t/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(body.length(), body)
            + "GET /v1/tables/t/keys/a HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    try (Socket frozen =
            GatewayFixture.sendText(gateway.respPort, "MGET t:a t:b\r\nGET t:c\r\nQUIT\r\n");
        Socket http = GatewayFixture.sendText(gateway.httpPort, httpRequests)) {
      assertThat(
              new String(http.getInputStream().readAllBytes(), ISO_8859_1).replace(value, "VALUE"))
          .contains("[{\"key\":\"a\",\"value\":\"VALUE\"}]}HTTP/1.1 200")
          .endsWith("\r\n\r\nVALUE");
      assertThat(
              new String(frozen.getInputStream().readAllBytes(), ISO_8859_1)
                  .replace(value, "VALUE"))
          .isEqualTo("*2\r\n" + "$8000000\r\nVALUE\r\n".repeat(3) + "+OK\r\n");
    }
  }

  @Test
  void encodesAgainIfALargeReplyIsRepeatedOnANewerVersion() {
    Reply reply = new Reply(0, _ -> {});
    Supplier<LookupResult> result = reply.addKey("t", new byte[1], VersionRange.ANY, null);
    Supplier<Long> encoded = reply.setEncoder(() -> result.get().version());
    for (LookupResult next :
        List.of(new LookupResult(1, new byte[1 << 20]), new LookupResult(2, null))) {
      reply.reads.getFirst().results = List.of(next);
      reply.reads.getFirst().valueBytes = next.isPresent() ? next.value().length : 0;
      reply.startEncodingIfLarge().join();

      assertThat(reply.startEncodingIfLarge()).isNull();
      assertThat(encoded.get()).isEqualTo(next.version());
    }
  }

  @Test
  void answersPendingRequestBeforeShutdown() throws Exception {
    gateway.client.callHandler = calls::add;
    try (Socket socket = GatewayFixture.sendText(gateway.respPort, "GET t:a\r\n");
        Socket idle = GatewayFixture.sendText(gateway.respPort, "PING\r\n")) {
      ScriptedClient.Call call = calls.take();
      assertThat(idle.getInputStream().readNBytes(7)).hasSize(7);
      CompletableFuture<?> closed = CompletableFuture.runAsync(gateway.listeners::close);
      assertThat(idle.getInputStream().read()).isEqualTo(-1);
      call.completeAt(1);
      assertThat(GatewayFixture.readReplies(socket)).isEqualTo("$1\r\na\r\n");
      closed.join();
    }
  }
}

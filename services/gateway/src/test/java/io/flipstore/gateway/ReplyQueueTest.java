package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.LookupResult;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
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
      assertThat(reloaded.getFloors()).isEqualTo(Map.of("t", 2L));
    }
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
      await().until(() -> gateway.client.callCount.get() == 11);
      first.completeAt(1);
      String expected = "$1\r\na\r\n" + ("$1048576\r\n" + largeValue + "\r\n").repeat(10);
      assertThat(socket.getInputStream().readNBytes(expected.length()))
          .isEqualTo(expected.getBytes(ISO_8859_1));
      assertThat(gateway.client.callCount).hasValue(11 + 6);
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

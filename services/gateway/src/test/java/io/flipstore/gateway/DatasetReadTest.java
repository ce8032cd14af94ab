package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatasetReadTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();
  @TempDir Path directory;

  private final BlockingQueue<ScriptedClient.Call> calls = new LinkedBlockingQueue<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void transactionReadsOneVersionOfADataset(boolean isShared) throws Exception {
    gateway.startListeners(isShared ? null : new FloorStore(directory, "cluster"), null, false);
    gateway.client.callHandler = calls::add;

    try (Socket socket =
        GatewayFixture.sendText(
            gateway.respPort,
            GatewayFixture.encodeCommands(
                "MULTI", "VGET d.first:a", "VGET d.second:b", "VGET t:c", "EXEC"))) {
      calls.take().completeAt(1);
      calls.take().completeAt(2);
      calls.take().completeAt(7);
      calls.poll(30, TimeUnit.SECONDS).completeAt(2);

      assertThat(GatewayFixture.readReplies(socket).lines().filter(line -> line.startsWith(":")))
          .containsExactly(":2", ":2", ":7");
    }
  }

  @Test
  void sidecarKeepsOneFloorForADataset() throws Exception {
    FloorStore floors = new FloorStore(directory, "cluster");
    gateway.startListeners(floors, null, false);
    gateway.client.callHandler = calls::add;

    try (Socket socket =
        GatewayFixture.sendText(
            gateway.respPort, GatewayFixture.encodeCommands("VGET d.first:a", "VGET d.second:b"))) {
      calls.take().completeAt(2);
      calls.take().completeAt(1);
      calls.poll(30, TimeUnit.SECONDS).completeAt(2);

      assertThat(GatewayFixture.readReplies(socket).lines().filter(line -> line.startsWith(":")))
          .containsExactly(":2", ":2");
    }
    assertThat(floors.getSavedFloors()).isEqualTo(Map.of("d", 2L));
  }

  @Test
  void exactVersionIsAnsweredOrReportedGone() throws Exception {
    gateway.startListeners(null, null, true);
    gateway.client.callHandler = call -> call.completeAt(3);

    assertThat(gateway.runCommands("GETAT 3 t:a", "GETAT 2 t:a")).startsWith("$1 a -VERSION_GONE");
    assertThat(fetchKey("version=3")).startsWith("HTTP/1.1 200");
    assertThat(fetchKey("version=2")).startsWith("HTTP/1.1 410").contains("version_gone");
    assertThat(fetchKey("version=3&min_version=3")).startsWith("HTTP/1.1 400");
  }

  private String fetchKey(String query) throws IOException {
    return GatewayFixture.exchangeText(
        gateway.httpPort,
        "GET /v1/tables/t/keys/a?" + query + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
  }
}

package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.LookupResult;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The heap that a connection retains after its last reply, which no budget counts. */
class IdleConnectionMemoryTest {
  private static final int WARM_UP_CONNECTION_COUNT = 10;
  private static final int VALUE_BYTES = 300;

  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeEach
  void startListeners() throws IOException {
    gateway.maxConnections = 10_000;
    gateway.startListeners(null, null, false);
    LookupResult result = new LookupResult(1, "x".repeat(VALUE_BYTES).getBytes(ISO_8859_1));
    gateway.client.callHandler =
        call -> call.future().complete(Collections.nCopies(call.keys().size(), result));
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void retainsNoQueueOfALargeReply() throws IOException {
    String request = GatewayFixture.encodeCommands("MGET" + " t:a".repeat(10_000));
    int replyBytes = "*10000\r\n".length() + 10_000 * (VALUE_BYTES + "$300\r\n\r\n".length());

    assertThat(measureBytesPerConnection(80, gateway.respPort, request, replyBytes))
        .isLessThan(40_000);
  }

  @Test
  void retainsNoBufferOfALongHttpHead() throws IOException {
    String request = "GET /v1/tables/t/keys/a?x=" + "a".repeat(15_000) + " HTTP/1.1\r\n\r\n";

    // More connections make the collector's granularity small beside this limit.
    assertThat(measureBytesPerConnection(1000, gateway.httpPort, request, /* replyBytes= */ 1))
        .isLessThan(12_000);
  }

  private long measureBytesPerConnection(
      int connectionCount, int port, String request, int replyBytes) throws IOException {
    openConnections(WARM_UP_CONNECTION_COUNT, port, request, replyBytes);
    long initialBytes = measureLiveHeap();
    openConnections(connectionCount, port, request, replyBytes);
    return (measureLiveHeap() - initialBytes) / connectionCount;
  }

  private void openConnections(int connectionCount, int port, String request, int replyBytes)
      throws IOException {
    for (int index = 0; index < connectionCount; index++) {
      sockets.add(GatewayFixture.sendText(port, request));
      sockets.getLast().getInputStream().skipNBytes(replyBytes);
    }
  }

  private static long measureLiveHeap() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}

package io.flipstore.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.net.Transport;
import java.io.InputStream;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowReaderTest {
  private static final int VALUE_BYTES = 16_000_000;
  private static final int READ_BYTES = 16 << 10;
  private static final int READ_COUNT = 200;

  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();

  @Test
  void keepsACallerThatReadsSlowlyWhileAnotherNeedsItsMemory() throws Exception {
    gateway.budget = new MemoryBudget(48 << 20);
    gateway.startListeners(null, null, false);
    assumeTrue(EmbeddedClient.TRANSPORT == Transport.EPOLL, "TCP_INFO needs the epoll transport");
    LookupResult result = new LookupResult(1, new byte[VALUE_BYTES]);
    gateway.client.callHandler = call -> call.future().complete(List.of(result));
    try (Socket reader = GatewayFixture.sendText(gateway.respPort, "GET t:a\r\n")) {
      InputStream input = reader.getInputStream();
      long receivedBytes = input.readNBytes(READ_BYTES).length;
      // A second value now fits only if the reader is evicted.
      gateway.budget.chargeBytes(12 << 20);
      long[] readNanos = new long[READ_COUNT];
      try (Socket _ = GatewayFixture.sendText(gateway.respPort, "GET t:b\r\n")) {
        for (int index = 0; index < READ_COUNT; index++) {
          readNanos[index] = System.nanoTime();
          receivedBytes += input.readNBytes(READ_BYTES).length;
          Thread.sleep(16);
        }
      } finally {
        gateway.budget.releaseBytes(12 << 20);
      }
      long evictionCount = gateway.budget.getEvictionCount();
      for (int index = 16; evictionCount > 0 && index < READ_COUNT; index++) {
        assumeTrue(
            NANOSECONDS.toMillis(readNanos[index] - readNanos[index - 16]) < 400,
            "The machine delayed the reader, which may therefore have stalled");
      }

      assertThat(evictionCount).isZero();
      assertThat(receivedBytes + GatewayFixture.readReplies(reader).length())
          .isEqualTo(VALUE_BYTES + "$16000000\r\n\r\n".length());
    }
  }
}

package io.flipstore.load.echo;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.load.generator.LoadTarget;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DatagramEchoTargetTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Test
  void completesAnsweredRequest() throws IOException {
    try (DatagramEchoServer server = new DatagramEchoServer(LOOPBACK)) {
      assertThat(sendRequest(server.getAddress(), Duration.ofSeconds(30))).isEqualTo("success");
    }
  }

  @Test
  void failsUnansweredRequestWithTimeout() throws IOException {
    try (DatagramSocket silent = new DatagramSocket(LOOPBACK)) {
      assertThat(sendRequest("127.0.0.1:" + silent.getLocalPort(), Duration.ofMillis(20)))
          .isEqualTo("Timeout");
    }
  }

  /** Returns "success" or the error type. */
  private static String sendRequest(String address, Duration timeout) throws IOException {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (LoadTarget target =
        DatagramEchoTarget.createClients("a", List.of(address), 1, timeout).getFirst()) {
      target.sendRequest(
          "table",
          List.of(),
          new LoadTarget.ResponseListener() {
            @Override
            public void onAnswer(int position, long version, byte @Nullable [] value) {
              outcome.complete("answer");
            }

            @Override
            public void onSuccess() {
              outcome.complete("success");
            }

            @Override
            public void onFailure(String errorType) {
              outcome.complete(errorType);
            }
          });
      return outcome.join();
    }
  }
}

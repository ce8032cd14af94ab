package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.LookupResult;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
  private static final int MIB = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeEach
  void startListeners() throws IOException {
    gateway.budget = new MemoryBudget(48 * MIB);
    gateway.startListeners(null, null, false);
    // The key "size=N" has a value of N bytes.
    gateway.client.callHandler =
        call ->
            call.future()
                .complete(
                    call.keys().stream()
                        .map(key -> new LookupResult(1, createValue((byte[]) key)))
                        .toList());
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void refusesLargeRequestsButAnswersSmallOnesWhileTheBudgetIsFull() throws IOException {
    String body = "{\"keys\":[" + "\"a\",".repeat(5000) + "\"a\"]}";
    String batch =
        "POST /v1/tables/t/batch HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    gateway.budget.chargeBytes(48 * MIB);

    assertThat(gateway.runCommands("MGET" + " t:a".repeat(5000), "GET t:b", "MGET t:c t:d"))
        .matches("-OVERLOADED .* \\$1 b \\*2 \\$1 c \\$1 d");
    assertThat(
            GatewayFixture.exchangeText(
                gateway.httpPort, batch + "GET /v1/tables/t/keys/b HTTP/1.1\r\n\r\n"))
        .containsSubsequence("HTTP/1.1 503", "overloaded", "HTTP/1.1 200")
        .endsWith("\r\n\r\nb");

    gateway.budget.releaseBytes(48 * MIB);
    assertThat(GatewayFixture.exchangeText(gateway.httpPort, batch)).startsWith("HTTP/1.1 200");
  }

  @Test
  void answersAPipelineOfShortCommandsEvenBeyondTheHardLimit() throws IOException {
    gateway.budget.chargeBytes(100 * MIB);
    assertThat(GatewayFixture.exchangeText(gateway.respPort, "GET t:a\r\n".repeat(300)))
        .isEqualTo("$1\r\na\r\n".repeat(300));
    gateway.budget.releaseBytes(100 * MIB);
  }

  @Test
  void failsAValueThatFindsNoRoomWithinItsTimeout() throws IOException {
    gateway.budget.chargeBytes(48 * MIB);
    assertThat(
            GatewayFixture.exchangeText(
                gateway.httpPort,
                "GET /v1/tables/t/keys/size=100000?timeout=100ms HTTP/1.1\r\n\r\n"))
        .containsSubsequence("HTTP/1.1 503", "overloaded");
    gateway.budget.releaseBytes(48 * MIB);
  }

  @Test
  void limitsTheValuesOfAllTablesOfARequestTogether() throws IOException {
    assertThat(gateway.runCommands("MGET t:size=7000000 u:size=7000000 v:size=7000000", "GET t:a"))
        .matches("-BATCH_TOO_LARGE .* \\$1 a");
  }

  @Test
  void closesCallersThatStopReadingWhenAnotherNeedsTheirMemory() throws IOException {
    openSocket("GET t:size=16000000\r\n");
    openSocket("GET t:size=15000000\r\n");
    await().atMost(TIMEOUT).until(() -> gateway.budget.getUsedBytes() > 31_000_000);
    // The largest of the stalled callers is evicted, and either may be detected first.
    await().atMost(TIMEOUT).until(() -> gateway.budget.getStalledAccountCount() == 2);

    waitForLargeValue();

    assertThat(gateway.budget.getEvictionCount()).isEqualTo(1);
    assertThat(sockets.get(0).getInputStream().readAllBytes().length).isLessThan(16_000_000);
    assertThat(GatewayFixture.readReplies(sockets.get(1)).length()).isGreaterThan(15_000_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          *2\\r\\n$4\\r\\nECHO\\r\\n$4000000\\r\\n | \\r\\n | -OVERLOADED
          MULTI\\r\\n*2\\r\\n$4\\r\\nECHO\\r\\n$4000000\\r\\n | \\r\\nEXEC\\r\\n | *1\\r\\n-OVERLOADED
          """)
  void refusesAnUnfinishedRequestWhenAnotherNeedsItsMemory(
      String prefix, String suffix, String expected) throws IOException {
    boolean isTransaction = prefix.startsWith("MULTI");
    String end = suffix.translateEscapes();
    Socket socket =
        openSocket(
            prefix.translateEscapes() + "x".repeat(4_000_000) + (isTransaction ? "\r\n" : ""));
    await().atMost(TIMEOUT).until(() -> gateway.budget.getUsedBytes() >= 12_000_000);
    gateway.budget.chargeBytes(12 * MIB);

    waitForLargeValue();

    gateway.budget.releaseBytes(12 * MIB);
    socket.getOutputStream().write((end + "GET t:a\r\n").getBytes(ISO_8859_1));
    assertThat(GatewayFixture.readReplies(socket))
        .contains(expected.translateEscapes())
        .endsWith("$1\r\na\r\n");
  }

  @Test
  void closesAConnectionWhoseInputAndOutputAreBothBlocked() throws IOException {
    Socket socket = openSocket("");
    byte[] pipeline = "GET t:size=1000\r\n".repeat(10_000).getBytes(ISO_8859_1);
    assertThatIOException()
        .isThrownBy(() -> {
          while (true) {
            socket.getOutputStream().write(pipeline);
            assertThat(gateway.budget.getUsedBytes()).isLessThan(gateway.budget.capacityBytes);
          }
        });
  }

  private void waitForLargeValue() {
    await()
        .atMost(TIMEOUT)
        .until(() -> gateway.runCommands("GET t:size=14000000").startsWith("$14000000 "));
  }

  private Socket openSocket(String requests) throws IOException {
    sockets.add(GatewayFixture.sendText(gateway.respPort, requests));
    return sockets.getLast();
  }

  private static byte[] createValue(byte[] key) {
    String text = new String(key, ISO_8859_1);
    return text.startsWith("size=")
        ? new byte[Integer.parseInt(text.substring("size=".length()))]
        : key;
  }
}

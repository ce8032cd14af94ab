package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RespTransactionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();

  @ParameterizedTest
  @CsvSource({
    "GET down:a,-UNAVAILABLE",
    "GET unknown:a,-UNKNOWN_TABLE",
    "SET t:a b,-READONLY",
    "GET,-ERR"
  })
  void reportsAFailureForEachCommand(String failingCommand, String expectedPrefix)
      throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(gateway.runCommands("MULTI", "GET t:a", failingCommand, "EXEC", "GET t:b"))
        .matches("\\+OK \\+QUEUED \\+QUEUED \\*2 (" + expectedPrefix + " [^*$]+) \\1 \\$1 b");
  }

  @Test
  void countsTheCommandsOfATransactionThatIsTooLarge() throws IOException {
    gateway.startListeners(null, null, false);
    String commands = ("GET t:" + "k".repeat(4000) + "\r\n").repeat(2000);
    assertThat(
            GatewayFixture.exchangeText(
                gateway.respPort, "MULTI\r\n" + commands + "EXEC\r\nGET t:a\r\n"))
        .isEqualTo(
            "+OK\r\n"
                + "+QUEUED\r\n".repeat(2000)
                + "*2000\r\n"
                + "-ERR transaction exceeds 4194304 bytes\r\n".repeat(2000)
                + "$1\r\na\r\n");
  }

  @Test
  void endsATransactionWhoseTokenWasRevoked(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("tokens.yaml");
    GatewayFixture.TOKENS.getSnapshot().write(file);
    TokenStore store =
        TokenStore.open(Configuration.createEmpty().withSetting("tokens_file", file));
    gateway.startListeners(null, store, false);
    try (store;
        Socket socket =
            GatewayFixture.sendText(gateway.respPort, "AUTH secret\r\nMULTI\r\nGET t:a\r\n")) {
      BufferedReader replies =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      assertThat(replies.lines().limit(3)).containsExactly("+OK", "+OK", "+QUEUED");

      TokenSet.EMPTY.write(file);
      await().atMost(TIMEOUT).until(() -> store.getSnapshot().authenticate("secret").isEmpty());
      socket.getOutputStream().write("GET t:b\r\nEXEC\r\n".getBytes(ISO_8859_1));
      String error = "-NOAUTH The token is unknown or revoked";
      assertThat(replies.lines().limit(4)).containsExactly("+QUEUED", "*2", error, error);

      GatewayFixture.TOKENS.getSnapshot().write(file);
      await().atMost(TIMEOUT).until(() -> store.getSnapshot().authenticate("secret").isPresent());
      socket.getOutputStream().write("GET t:c\r\n".getBytes(ISO_8859_1));
      assertThat(replies.lines().limit(2)).containsExactly("$1", "c");
    }
  }

  @Test
  void failsEveryCommandOfATransactionThatLettuceBeganOnAnotherConnection() throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(gateway.runCommands("CLIENT SETINFO lib-name Lettuce", "EXEC", "GET t:a"))
        .isEqualTo("+OK *10000 " + "-ERR EXEC without MULTI ".repeat(10_000) + "$1 a");
  }

  /** Lettuce before 6.3 does not name itself, and resends its unacknowledged commands first. */
  @Test
  void failsEveryCommandOfATransactionThatAnUnnamedClientBeganOnAnotherConnection()
      throws IOException {
    gateway.startListeners(null, null, false);
    String error = "-ERR EXEC without MULTI ";
    assertThat(gateway.runCommands("PING", "GET t:a", "EXEC", "EXEC", "GET t:b"))
        .isEqualTo("+PONG $1 a *10000 " + error.repeat(10_000) + error + "$1 b");
  }
}

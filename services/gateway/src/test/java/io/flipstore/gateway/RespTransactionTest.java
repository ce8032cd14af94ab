package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RespTransactionTest {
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
}

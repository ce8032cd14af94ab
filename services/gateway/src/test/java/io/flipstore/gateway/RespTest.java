package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RespTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET t:a:b;get t:absent;GET t:;PING     | $3 a:b $-1 $0  +PONG
          MGET t:a u:b t:absent t:a              | *4 $1 a $1 b $-1 $1 a
          EXISTS t:a t:absent t:a                | :2
          VGET t:a;VGET t:absent 7               | *2 :1 $1 a *2 :7 $-1
          VMGET 3 t:a t:absent                   | *3 :3 $1 a $-1
          VMGET 0 t:a u:a                        | -ERR all keys of VMGET must be in one table or dataset
          VMGET 2 d.first:a d.second:b           | *3 :2 $1 a $1 b
          GETAT 3 t:a                            | $1 a
          MGETAT 3 d.first:a d.second:absent     | *2 $1 a $-1
          GETAT 0 t:a                            | -ERR version must be at least 1
          GETAT t:a 3                            | -ERR version must be a non-negative integer
          VGET t:a -1                            | -ERR min_version must be a non-negative integer
          MGET t:a down:a;GET unknown:a;GET t:a  | -UNAVAILABLE no replica -UNKNOWN_TABLE no table $1 a
          GET a                                  | -ERR key has no table prefix: expected table:key
          MGET                                   | -ERR wrong number of arguments for 'mget' command
          SET t:a b                              | -READONLY Tables are read only; publish a new version instead
          KEYS *                                 | -ERR unknown command 'KEYS'
          MULTI;GET t:a;PING;EXEC;EXEC           | +OK +QUEUED +QUEUED *2 $1 a +PONG -ERR EXEC without MULTI
          MULTI;GET t:a;DISCARD;ECHO x           | +OK +QUEUED +OK $1 x
          SELECT 0;SELECT 1                      | +OK -ERR DB index is out of range
          CLIENT SETNAME n;CLIENT GETNAME        | +OK $1 n
          CONFIG GET appendonly;COMMAND          | *2 $10 appendonly $2 no *0
          GET t:a;QUIT;GET t:b                   | $1 a +OK
          """)
  void repliesToCommands(String commands, String expectedReplies) throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(gateway.runCommands(commands.split(";", -1))).isEqualTo(expectedReplies);
  }

  @Test
  void switchesProtocolVersionInReplyOrder() throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(gateway.runCommands("GET t:absent", "HELLO 4", "HELLO 3", "GET t:absent"))
        .startsWith("$-1 -NOPROTO unsupported protocol version %7 ")
        .endsWith(" _");
  }

  @Test
  void keepsBinaryKeysIntactAndErrorsOnOneLine() throws IOException {
    gateway.startListeners(null, null, false);
    String requests =
        GatewayFixture.encodeCommands("GET t:\0\377\r\n", "A\r\n+OK") + "\r\nGET t:a\r\n";
    assertThat(GatewayFixture.exchangeText(gateway.respPort, requests))
        .isEqualTo("$4\r\n\0\377\r\n\r\n-ERR unknown command 'A??+OK'\r\n$1\r\na\r\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST / HTTP/1.1\r\n\r\n",
        "*99999999\r\n",
        "*1\r\n$99999999\r\n",
        "*1\r\n*1\r\n",
        "*1\r\n$-1\r\n",
        "*x\r\n",
        "GET \"t:a b\"\r\n"
      })
  void closesConnectionAfterProtocolError(String request) throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(GatewayFixture.exchangeText(gateway.respPort, request + "GET t:a\r\n"))
        .startsWith("-ERR Protocol error")
        .hasLineCount(1);
    assertThat(gateway.client.callCount).hasValue(0);
  }

  @Test
  void checksTokenAndTableRights() throws IOException {
    gateway.startListeners(null, GatewayFixture.TOKENS, false);
    assertThat(
            gateway.runCommands(
                "GET t:a", "HELLO 3", "AUTH other", "AUTH secret", "MGET t:a u:a", "GET t:a"))
        .matches("-NOAUTH .* -NOAUTH .* -WRONGPASS .* \\+OK -NOPERM .* \\$1 a");
    assertThat(gateway.runCommands("HELLO 3 AUTH default secret", "GET t:a")).endsWith("$1 a");
    assertThat(gateway.client.callCount).hasValue(2);
  }

  @Test
  void requiresVersionTokenInSharedTier() throws IOException {
    gateway.startListeners(null, null, true);
    for (String command : List.of("GET t:a", "MGET t:a", "EXISTS t:a", "VGET t:a")) {
      assertThat(gateway.runCommands(command)).startsWith("-VERSION_TOKEN_REQUIRED");
    }
    assertThat(gateway.runCommands("VGET t:a 0")).isEqualTo("*2 :1 $1 a");
  }
}

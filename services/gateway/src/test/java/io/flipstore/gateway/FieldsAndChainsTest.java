package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.LookupResult;
import io.flipstore.protocol.fields.FieldSelection;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldsAndChainsTest {
  private static final Map<String, String> VALUES =
      Map.of(
          "cookie", "person",
          "person", "{\"a\":\"x\\\"\",\"b\":2,\"n\":null}",
          "orphan", "nobody",
          "long", "k".repeat(4097));

  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          HMGET t:person b n x a b           | *5 $1 2 $-1 $-1 $2 x" $1 2
          HMGET t:nobody a b                 | *2 $-1 $-1
          HGET t:person a                    | $2 x"
          HGETALL t:person                   | *4 $1 a $2 x" $1 b $1 2
          HGETALL t:nobody                   | *0
          HMGET t:cookie a                   | -WRONGTYPE A value is not a JSON object, so it has no fields
          HGETALL t:cookie                   | -WRONGTYPE A value is not a JSON object, so it has no fields
          HMGET t:person                     | -ERR wrong number of arguments for 'hmget' command
          CHAIN d.first:cookie d.second      | *3 :1 $6 person $26 {"a":"x\\"","b":2,"n":null}
          CHAIN d.first:orphan d.second d.a  | *4 :1 $6 nobody $-1 $-1
          VCHAIN 4 d.first:nobody d.second   | *3 :4 $-1 $-1
          CHAIN d.first:cookie t             | -ERR Table 't' is not in one dataset with table 'd.first', which a chain needs
          CHAIN unknown:cookie d.first       | -UNKNOWN_TABLE no table
          CHAIN d.first:cookie               | -ERR wrong number of arguments for 'chain' command
          CHAIN t:k t t t t t t t t t t t t t t t t | -ERR A chain may have at most 16 tables
          """)
  void answersRedisCommand(String command, String expected) throws IOException {
    startGateway();

    assertThat(gateway.runCommands(command)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t/keys/person?fields=b,n    | 200 | {"b":2,"n":null}
          t/keys/person?fields=b%2Cx  | 200 | {"b":2}
          t/keys/nobody?fields=b      | 404 | ''
          t/keys/cookie?fields=b      | 422 | so it has no fields"}
          t/keys/person?fields=       | 400 | separated by commas"}
          d.a/keys/cookie?chain=d.b&fields=b | 200 | {"table":"d.a","version":1,"results":[{"table":"d.a","value":"person"},{"table":"d.b","value":"{\\"b\\":2}"}]}
          d.a/keys/nobody?chain=d.b   | 200 | [{"table":"d.a","value":null},{"table":"d.b","value":null}]}
          d.a/keys/long?chain=d.b     | 200 | kk"},{"table":"d.b","value":null}]}
          """)
  void answersHttpLookup(String target, int status, String expectedEnd) throws IOException {
    startGateway();

    assertThat(sendRequest("GET", target, ""))
        .startsWith("HTTP/1.1 " + status)
        .endsWith(expectedEnd);
  }

  @Test
  void batchTakesFieldsFromItsQueryOrBody() throws IOException {
    startGateway();
    String expected = "\"value\":\"{\\\"b\\\":2}\"},{\"key\":\"nobody\",\"value\":null}]}";
    String keys = "{\"keys\":[\"person\",\"nobody\"]";

    assertThat(sendRequest("POST", "t/batch?fields=b", keys + "}")).endsWith(expected);
    assertThat(sendRequest("POST", "t/batch", keys + ",\"fields\":[\"b\"]}")).endsWith(expected);
    assertThat(sendRequest("POST", "t/batch", keys + ",\"fields\":[null]}")).contains(" 400 ");
    assertThat(sendRequest("POST", "t/batch?chain=t", keys + "}")).contains(" 400 ");
    assertThat(sendRequest("POST", "t/batch?fields=b", "{\"keys\":[\"person\",\"cookie\"]}"))
        .contains(" 422 ", "wrong_type");
  }

  @Test
  void transactionKeepsSelectionsOfOneTableApart() throws IOException {
    startGateway();

    assertThat(
            gateway.runCommands(
                "MULTI",
                "HGET t:person b",
                "HGET t:person a",
                "GET t:cookie",
                "HGET t:nobody b",
                "EXEC"))
        .endsWith("*4 $1 2 $2 x\" $6 person $-1");
    assertThat(gateway.client.callCount).hasValue(3);
  }

  @Test
  void chainStartsAgainAfterAFlip() throws Exception {
    gateway.startListeners(null, null, false);
    BlockingQueue<ScriptedClient.Call> calls = new LinkedBlockingQueue<>();
    gateway.client.callHandler = calls::add;

    try (Socket socket =
        GatewayFixture.sendText(
            gateway.respPort, GatewayFixture.encodeCommands("CHAIN d.first:cookie d.second"))) {
      answerNextCall(calls, "cookie", 0, new LookupResult(1, "old".getBytes(UTF_8)));
      answerNextCall(calls, "old", 1, new LookupResult(2, "mixed".getBytes(UTF_8)));
      answerNextCall(calls, "cookie", 2, new LookupResult(2, "new".getBytes(UTF_8)));
      answerNextCall(calls, "new", 2, new LookupResult(2, "last".getBytes(UTF_8)));

      assertThat(GatewayFixture.readReplies(socket).lines())
          .containsExactly("*3", ":2", "$3", "new", "$4", "last");
    }
  }

  @Test
  void chainNeedsTheRightToEveryTable() throws IOException {
    gateway.startListeners(null, GatewayFixture.TOKENS, false);

    assertThat(gateway.runCommands("AUTH secret", "CHAIN t:cookie other")).contains("-NOPERM");
    assertThat(sendRequest("GET", "t/keys/cookie?chain=other", "")).startsWith("HTTP/1.1 403");
    assertThat(gateway.client.callCount).hasValue(0);
  }

  private void startGateway() throws IOException {
    gateway.startListeners(null, null, false);
    gateway.client.callHandler =
        call ->
            call.future()
                .complete(call.keys().stream().map(key -> findValue(call, (byte[]) key)).toList());
  }

  private static LookupResult findValue(ScriptedClient.Call call, byte[] key) {
    String text = VALUES.get(new String(key, UTF_8));
    byte[] value = text == null ? null : text.getBytes(UTF_8);
    FieldSelection fields = call.observer().getFields();
    return new LookupResult(
        Math.max(1, call.minVersion()),
        value == null || fields == null ? value : fields.projectValue(value));
  }

  private static void answerNextCall(
      BlockingQueue<ScriptedClient.Call> calls,
      String expectedKey,
      long expectedMinVersion,
      LookupResult result)
      throws InterruptedException {
    ScriptedClient.Call call = calls.poll(30, TimeUnit.SECONDS);
    assertThat((byte[]) call.keys().getFirst()).asString(UTF_8).isEqualTo(expectedKey);
    assertThat(call.minVersion()).isEqualTo(expectedMinVersion);
    call.future().complete(List.of(result));
  }

  private String sendRequest(String method, String target, String body) throws IOException {
    return GatewayFixture.exchangeText(
        gateway.httpPort,
        "%s /v1/tables/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer secret\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(method, target, body.length(), body));
  }
}

package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.CallTrace;
import io.flipstore.runtime.auth.TokenStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();

  @ParameterizedTest
  @CsvSource({
    "a+b,a+b",
    "a%20b%2F,a b/",
    "%2541,%41",
    "%FF,\377",
    "../a//b,../a//b",
    "a;b%3F,a;b?",
    "'',''"
  })
  void decodesKeyOnceWithoutNormalizing(String encodedKey, String expectedKey) throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(sendRequest("GET /v1/tables/t/keys/" + encodedKey + "?min_version=4", ""))
        .startsWith("HTTP/1.1 200")
        .contains("Flipstore-Version: 4\r\n", "Flipstore-Build-Id: 00000000000000ab\r\n")
        .endsWith("\r\n\r\n" + expectedKey);
  }

  @Test
  void explainsALookupInServerTiming() throws IOException {
    gateway.client.callHandler =
        call -> {
          List<CallTrace.Attempt> attempts =
              List.of(
                  new CallTrace.Attempt("a\r\n\"0", 5000, false, false, null),
                  new CallTrace.Attempt("server-b-0", 16_005_000, true, true, null));
          call.observer()
              .recordTrace(
                  new CallTrace(5000, 16_000_000, 130_000, 20_000, 1_154_000, false, attempts));
          call.completeAt(1);
        };
    gateway.startListeners(null, null, false);
    assertThat(sendRequest("GET /v1/tables/t/keys/a", ""))
        .contains(
            "Server-Timing: client;dur=0.005, retry;dur=16.000, network;dur=0.130, queue;dur=0.020, disk;dur=1.154, server;desc=\"a???0 unanswered\", hedge;desc=\"server-b-0\"\r\n");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          GET /v1/tables/t/keys/absent, 404, Flipstore-Version: 1
          GET /v1/tables/unknown/keys/a, 422, unknown_table
          GET /v1/tables/down/keys/a, 503, unavailable
          GET /v1/tables/-/keys/a, 400, Invalid table name
          GET /v1/tables/t/keys/%4, 400, percent escape
          GET /v1/tables/t/keys/a?minversion=1, 400, min_version
          GET /v1/tables/t/keys/a?min_version=x, 400, min_version
          PUT /v1/tables/t/keys/a, 405, allow: GET
          GET /v1/tables/t/batch, 405, allow: POST
          GET /v2/tables/t/keys/a, 400, unknown_path
          GET /health/live, 200, live
          GET /health/ready, 503, not_ready
          GET /metrics, 200, jvm_memory
          GET /openapi.yaml, 200, /v1/tables/{table}/batch
          """)
  void usesStatus404OnlyForAbsentKey(String request, int expectedStatus, String expectedText)
      throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(sendRequest(request, ""))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains(expectedText);
  }

  @Test
  void answersBatchInTextAndBase64() throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(sendRequest("POST /v1/tables/t/batch", "{\"keys\":[\"a\",\"absent\"]}"))
        .endsWith(
            "{\"table\":\"t\",\"version\":1,\"results\":[{\"key\":\"a\",\"value\":\"a\"},{\"key\":\"absent\",\"value\":null}]}");
    assertThat(
            sendRequest("POST /v1/tables/t/batch", "{\"keys\":[\"/wA=\"],\"encoding\":\"base64\"}"))
        .endsWith("[{\"key\":\"/wA=\",\"value\":\"/wA=\",\"encoding\":\"base64\"}]}");
    assertThat(gateway.client.callCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{}",
        "{\"keys\":[]}",
        "{\"keys\":[null]}",
        "{\"keys\":[\"\\ud800\"]}",
        "{\"keys\":[\"a\"],\"min_version\":2}",
        "{\"keys\":[\"!\"],\"encoding\":\"base64\"}"
      })
  void rejectsInvalidBatch(String body) throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(sendRequest("POST /v1/tables/t/batch", body)).startsWith("HTTP/1.1 400");
  }

  @Test
  void keepsPipelinedResponsesInOrder() throws IOException {
    gateway.startListeners(null, null, false);
    String requests =
        "HEAD /v1/tables/t/keys/first HTTP/1.1\r\n\r\n"
            + "GET /v1/tables/t/keys/second HTTP/1.1\r\n\r\n".repeat(500)
            + "POST /v1/tables/t/batch HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n";
    assertThat(GatewayFixture.exchangeText(gateway.httpPort, requests))
        .containsSubsequence("200 OK", "200 OK", "second", "body_too_large")
        .doesNotContain("first");
  }

  @ParameterizedTest
  @CsvSource({
    "Host: localhost:1,200",
    "Host: [::1]:1,200",
    "Host: 127.0.0.1,200",
    "Sec-Fetch-Site: none,200",
    "Host: page.invalid,403",
    "Origin: null,403",
    "Sec-Fetch-Site: cross-site,403"
  })
  void refusesRequestsFromWebPages(String header, int expectedStatus) throws IOException {
    gateway.startListeners(null, null, false);
    assertThat(sendRequest("GET /v1/tables/t/keys/a", "", header))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/tables/t/keys/a?min_version=0,secret,200",
    "/v1/tables/t/keys/a,secret,428",
    "/v1/tables/u/keys/a,secret,403",
    "/v1/tables/t/keys/a,other,401",
    "/metrics,'',401",
    "/health/live,'',200"
  })
  void checksBearerAndVersionTokens(String path, String token, int expectedStatus)
      throws IOException {
    gateway.startListeners(null, GatewayFixture.TOKENS, true);
    assertThat(sendRequest("GET " + path, "", "Authorization: Bearer " + token))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void refusesMetricsToLimitedTokenIfUnreadableTablesAreHidden() throws IOException {
    gateway.startListeners(null, new TokenStore(GatewayFixture.TOKENS.getSnapshot(), true), true);
    assertThat(sendRequest("GET /metrics", "", "Authorization: Bearer secret"))
        .startsWith("HTTP/1.1 403");
  }

  private String sendRequest(String request, String body, String... headers) throws IOException {
    StringBuilder text = new StringBuilder(request + " HTTP/1.1\r\n");
    List.of(headers).forEach(header -> text.append(header).append("\r\n"));
    return GatewayFixture.exchangeText(
        gateway.httpPort, text + "Content-Length: " + body.length() + "\r\n\r\n" + body);
  }
}

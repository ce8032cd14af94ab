package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the Python and Go examples against a gateway of a real cluster. */
class PythonAndGoExamplesTest {
  private static final String KEY = "a/b c+%41?#";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options -> options.gatewaysEnabled(true).addOverrides("client.timeout=30s"));

  private static String gatewayAddress;

  @BeforeAll
  static void createTables() throws Exception {
    CLUSTER.pushTable("people", Map.of(KEY, "first", "..", "second", "empty", ""));
    CLUSTER.runInProcess("dataset create identity cookies segments").assertSuccess();
    gatewayAddress = CLUSTER.getLocalCluster().getNode("gateway-a").getHttpAddress();
  }

  @ParameterizedTest
  @CsvSource({"python, python3 -B lookup.py", "go, go run ./lookup"})
  void lookupDistinguishesValuesAbsentKeysAndErrors(String language, String command)
      throws Exception {
    for (Map.Entry<String, String> expected :
        Map.of(KEY, "first", "..", "second", "empty", "", "other", "(absent)").entrySet()) {
      CommandResult result =
          startExample(language, command, gatewayAddress, "people", expected.getKey())
              .waitForResult();
      assertThat(result.assertSuccess().stdout())
          .isEqualTo("version 1: %s = %s\n", expected.getKey(), expected.getValue());
    }
    CommandResult failure =
        startExample(language, command, gatewayAddress, "other", KEY).waitForResult();
    assertThat(failure.assertExitCode(1).stderr()).contains("422", "unknown_table");
  }

  @ParameterizedTest
  @CsvSource({"python, python3 -B identity_chain.py", "go, go run ./identitychain"})
  void chainedReadRestartsAfterFlip(String language, String command) throws Exception {
    publishIdentity(
        buildTable("cookies", Map.of("abc", "17")),
        buildTable("segments", Map.of("17", "cycling")));
    CommandResult absent = startExample(language, command, gatewayAddress, "other").waitForResult();
    assertThat(absent.assertSuccess().stdout()).endsWith("other = (absent)\n");

    // The example's own timeout runs while its request is held, so the builds come first.
    String cookies = buildTable("cookies", Map.of("abc", "18"));
    String segments = buildTable("segments", Map.of("17", "other", "18", "running"));
    BlockingQueue<HttpExchange> requests = new LinkedBlockingQueue<>();
    HttpServer proxy =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", requests::add);
    proxy.start();
    try (RunningCommand example =
        startExample(language, command, "127.0.0.1:" + proxy.getAddress().getPort(), "abc")) {
      assertThat(forwardNextRequest(requests)).isEqualTo(200);
      // The person id that the example has just read now belongs to another person.
      long version = publishIdentity(cookies, segments);
      for (int expectedStatus : List.of(410, 200, 200)) {
        assertThat(forwardNextRequest(requests)).isEqualTo(expectedStatus);
      }

      assertThat(example.waitForResult().assertSuccess().stdout())
          .isEqualTo("version %d: abc = running\n", version);
    } finally {
      proxy.stop(0);
    }
  }

  private static long publishIdentity(String cookiesBuildId, String segmentsBuildId)
      throws Exception {
    return CLUSTER
        .runCommand(
            "dataset",
            "publish",
            "identity",
            "cookies=" + cookiesBuildId,
            "segments=" + segmentsBuildId,
            "--force",
            "--wait",
            "--json")
        .assertSuccess()
        .parseJson()
        .path("version")
        .asLong();
  }

  private static String buildTable(String table, Map<String, String> records) throws Exception {
    return CLUSTER
        .runCommand("build", table, CLUSTER.writeCsv(records), "--json")
        .assertSuccess()
        .parseJson()
        .path("build_id")
        .asText();
  }

  /** Forwards one request to the gateway, and returns the status of the response. */
  private static int forwardNextRequest(BlockingQueue<HttpExchange> requests) throws Exception {
    try (HttpExchange exchange =
            Objects.requireNonNull(
                requests.poll(2, TimeUnit.MINUTES), "The example sent no request");
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      URI uri = URI.create("http://" + gatewayAddress + exchange.getRequestURI());
      HttpResponse<byte[]> response =
          client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
      exchange.getResponseHeaders().putAll(response.headers().map());
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
      return response.statusCode();
    }
  }

  private static RunningCommand startExample(String language, String command, String... arguments)
      throws IOException {
    List<String> words = new ArrayList<>(List.of(command.split(" ")));
    TestPaths.requireProgram(words.getFirst());
    words.addAll(List.of(arguments));
    Path directory = TestPaths.PROJECT_DIRECTORY.resolve("examples", language);
    return new RunningCommand(new ProcessBuilder(words).directory(directory.toFile()));
  }
}

package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.Response;

/** Runs unmodified clients and the examples against a gateway of a real cluster. */
class GatewayTest {
  private static final String GATEWAY_ID = "gateway-a";
  private static final String KEY = "a/b c+%41";
  private static final Path EXAMPLES = TestPaths.PROJECT_DIRECTORY.resolve("examples");

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options -> options.gatewaysEnabled(true).addOverrides("client.timeout=30s"));

  private static LocalNode gateway;
  private static String httpUrl;
  private static String redisUrl;

  @BeforeAll
  static void pushTable() throws Exception {
    CLUSTER.pushTable("people", Map.of(KEY, "first", "empty", ""));
    gateway = CLUSTER.getLocalCluster().getNode(GATEWAY_ID);
    httpUrl = "http://" + gateway.getHttpAddress();
    redisUrl = "redis://" + gateway.getRespAddress();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESP2", "RESP3"})
  void servesJedis(RedisProtocol protocol) {
    try (Jedis jedis = connectJedis(protocol)) {
      assertThat(jedis.mget("people:" + KEY, "people:empty", "people:absent"))
          .containsExactly("first", "", null);
      assertThat(jedis.exists("people:empty")).isTrue();
      assertThatThrownBy(() -> jedis.get("other:key")).hasMessageStartingWith("UNKNOWN_TABLE");
      assertThatThrownBy(() -> jedis.set("people:key", "value")).hasMessageStartingWith("READONLY");
      Pipeline pipeline = jedis.pipelined();
      List<Response<String>> responses =
          Stream.generate(() -> pipeline.get("people:" + KEY)).limit(20_000).toList();
      pipeline.sync();
      assertThat(responses.stream().map(Response::get).distinct()).containsExactly("first");
    }
  }

  @Test
  void servesValkeyTools() throws Exception {
    assertThat(runProgram(findRedisTool("cli"), "-u", redisUrl, "-3", "GET", "people:" + KEY))
        .isEqualTo("first\n");
    CommandResult benchmark =
        Commands.runProgram(
            findRedisTool("benchmark"),
            "-u",
            redisUrl,
            "-n",
            20_000,
            "-P",
            16,
            "GET",
            "people:empty");
    assertThat(benchmark.assertSuccess().stdout()).contains("requests completed");
    assertThat(benchmark.stderr()).isEmpty();
  }

  @Test
  void runsNodeExamples() throws Exception {
    Path node = TestPaths.requireProgram("node");
    String expected = "version 1: " + KEY + " = first";
    assertThat(runProgram(node, EXAMPLES.resolve("node/http.js"), httpUrl, "people", KEY))
        .contains(expected);
    assumeTrue(
        Files.exists(TestPaths.PROJECT_DIRECTORY.resolve("node_modules/redis")),
        "npm ci has not been run");
    assertThat(runProgram(node, EXAMPLES.resolve("node/redis.js"), redisUrl, "people", KEY))
        .contains(expected);
  }

  @Test
  void runsIdentityChainExamples(@TempDir Path directory) throws Exception {
    Path cookies = directory.resolve("cookies.csv");
    Path segments = directory.resolve("segments.csv");
    Files.writeString(cookies, "cookie,person\nabc,17\n");
    Files.writeString(segments, "person,segments\n17,cycling\n");
    Path configFile = CLUSTER.getLocalCluster().getConfigFile();

    runProgram(
        "env",
        "FLIPSTORE_CONFIG=" + configFile,
        "PATH="
            + TestPaths.PROJECT_DIRECTORY.resolve("tools/distribution/target/flipstore/bin")
            + ":"
            + TestPaths.requireProgram("jq").getParent()
            + ":"
            + System.getenv("PATH"),
        EXAMPLES.resolve("identity/refresh.sh"),
        "run-1",
        cookies,
        segments);

    assertThat(
            runProgram(
                TestPaths.requireProgram("java"),
                "-cp",
                Commands.runFlipstore("classpath").assertSuccess().stdout().strip(),
                EXAMPLES.resolve("java/src/main/java/example/IdentityChain.java"),
                configFile,
                "a",
                "abc"))
        .contains("version 1: abc = cycling");
    assertThat(
            runProgram(
                TestPaths.requireProgram("node"),
                EXAMPLES.resolve("node/identity-chain.js"),
                httpUrl,
                "abc"))
        .contains("version 1: abc = cycling");
  }

  @Test
  void runsCurlExample() throws Exception {
    TestPaths.requireProgram("curl");
    assertThat(runProgram(EXAMPLES.resolve("curl/lookup.sh"), httpUrl, "people", KEY))
        .contains("200 OK", "Flipstore-Version: 1", "\nfirst\n", "\"value\":\"Zmlyc3Q=\"");
  }

  @Test
  void runsJavaExampleWithClientClassPath() throws Exception {
    String output =
        runProgram(
            TestPaths.requireProgram("java"),
            "-cp",
            Commands.runFlipstore("classpath").assertSuccess().stdout().strip(),
            EXAMPLES.resolve("java/src/main/java/example/Lookup.java"),
            CLUSTER.getLocalCluster().getConfigFile(),
            "a",
            "people",
            KEY,
            "other");
    assertThat(output).contains("version 1: " + KEY + " = first", "other = (absent)");
  }

  @Test
  void printsResultsOfGetCommand() throws Exception {
    assertThat(
            CLUSTER
                .runCommand("get", "people", "empty", "x", "--json")
                .assertSuccess()
                .stdout()
                .strip())
        .isEqualTo(
            "{\"table\":\"people\",\"version\":1,\"build_id\":\""
                + CLUSTER
                    .runCommand("inspect", "people", "--version=1", "--json")
                    .parseJson()
                    .get("build_id")
                    .asText()
                + "\",\"results\":[{\"key\":\"empty\",\"value\":\"\"},{\"key\":\"x\",\"value\":null}]}");
    assertThat(CLUSTER.runCommand("get", "people", KEY, "x").assertSuccess().stdout())
        .isEqualTo(KEY + "\tfirst\nx\t(absent)\n");
    assertThat(CLUSTER.runCommand("get", "other", "x").assertExitCode(1).stderr())
        .contains("Table 'other' does not exist");
  }

  @Test
  void restoresFloorAfterCrash() throws Exception {
    LocalCluster cluster = CLUSTER.getLocalCluster();
    CLUSTER.pushTable("swapped", Map.of("key", "old"));
    CLUSTER.pushTable("swapped", Map.of("key", "new"));
    try (Jedis jedis = connectJedis(RedisProtocol.RESP2)) {
      assertThat(jedis.get("swapped:key")).isEqualTo("new");
    }
    cluster.killNode(GATEWAY_ID);
    cluster.restartNode(GATEWAY_ID);
    assertThat(cluster.getDataDirectory(GATEWAY_ID).resolve("version-floors.json"))
        .content()
        .contains("\"swapped\":2");
    assertThat(CLUSTER.fetchMetric(GATEWAY_ID, "flipstore_gateway_routing_revision")).isPositive();
  }

  @Test
  void showsLiveClusterInConsoleAndHidesGatewayFromWebPages() {
    try (Browser browser = new Browser()) {
      browser.openPage(
          "http://"
              + CLUSTER.getLocalCluster().getNodes(NodeRole.COORDINATOR).getFirst().getAddress());
      browser.waitForText("#tables", "people", "a: v1", "a: 2×");
      browser.waitForText("#summary", "2 of 2");

      String path = "/v1/tables/people/keys/empty";
      String fetchScript =
          "return fetch(arguments[0], {mode: 'no-cors'}).then(response => response.status, () => 'blocked')";
      assertThat(browser.runScript(fetchScript, httpUrl + path)).isEqualTo("blocked");
      browser.openPage("http://" + Browser.PAGE_HOST + ":" + gateway.port() + path);
      assertThat(browser.runScript(fetchScript, path)).isEqualTo(403L);
    }
  }

  private static Jedis connectJedis(RedisProtocol protocol) {
    return new Jedis(
        HostAndPort.from(gateway.getRespAddress()),
        DefaultJedisClientConfig.builder()
            .protocol(protocol)
            .clientName("test")
            .timeoutMillis(60_000)
            .build());
  }

  /** Prefers Valkey's tool to the Redis tool that it was forked from. */
  private static Path findRedisTool(String name) {
    return TestPaths.findProgram("valkey-" + name)
        .orElseGet(() -> TestPaths.requireProgram("redis-" + name));
  }

  private static String runProgram(Object... command) throws Exception {
    return Commands.runProgram(command).assertSuccess().stdout();
  }
}

package io.flipstore.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.TopDimension;
import io.flipstore.client.AccessDeniedException;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.UnavailableException;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

class GatewayTlsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options ->
          options.gatewaysEnabled(true).tlsEnabled(true).addOverrides("client.timeout=30s"));

  private static Configuration configuration;
  private static LocalNode gateway;

  @BeforeAll
  static void pushTable() throws Exception {
    CLUSTER.pushTable("people", Map.of("key", "42"));
    configuration = CLUSTER.getLocalCluster().loadConfiguration();
    gateway = CLUSTER.getLocalCluster().getNode("gateway-a");
  }

  @Test
  void requiresTlsAndTokenOfJavaClient() {
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      assertThat(client.get("people", "key").valueAsString()).isEqualTo("42");
    }
    String bootstrap = CLUSTER.getLocalCluster().getBootstrap();
    assertThatThrownBy(() ->
            FlipstoreClient.builder()
                .bootstrap(bootstrap)
                .caFile(configuration.getPath("tls.ca_file"))
                .build())
        .isInstanceOf(AccessDeniedException.class);
    assertThatThrownBy(() ->
            FlipstoreClient.builder()
                .bootstrap(bootstrap)
                .bootstrapTimeout(Duration.ofSeconds(3))
                .build())
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("TLS");
  }

  @Test
  void requiresTokenOverHttps() throws IOException {
    assertThat(fetchValue(configuration)).asString(UTF_8).isEqualTo("42");
    assertThatThrownBy(() -> fetchValue(configuration.withOverrides(List.of("token_file="))))
        .isInstanceOfSatisfying(
            HttpException.class, error -> assertThat(error.getStatus()).isEqualTo(401));
  }

  @Test
  void requiresTokenOverRedisProtocol() {
    assertThatThrownBy(() -> getValue(null)).hasMessageContaining("NOAUTH");
    assertThat(getValue(configuration.readToken().orElseThrow())).isEqualTo("42");
  }

  @Test
  void serversApplyAndNameTheTokensOfTheGatewaysCallers() throws Exception {
    Configuration job = createCaller("job", "--priority=batch");
    Configuration metered = createCaller("metered", "--max-keys-per-second=1");
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> fetchValue(job).length > 0);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .untilAsserted(() ->
            assertThatThrownBy(() -> fetchValue(metered))
                .isInstanceOfSatisfying(
                    HttpException.class, error -> assertThat(error.getStatus()).isEqualTo(429))
                .hasMessageContaining("'metered' is over its rate limit of 1 keys per second"));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          assertThat(fetchValue(job)).asString(UTF_8).isEqualTo("42");
          assertThat(CLUSTER.runInProcess("top --by caller").stdout()).contains("job", "metered");
        });
  }

  @Test
  void onlyAnAdminSeesHotKeysUntilAPurge() throws Exception {
    CoordinatorClient reader =
        CoordinatorClient.create(createCaller("reader", "--priority=interactive"));
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> {
            client.getAll("people", Collections.nCopies(20, "hot@example.com"));
            assertThat(CLUSTER.runInProcess("top --by key").stdout()).contains("hot@example.com");
          });
    }
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> !reader.getTop(TopDimension.TABLE).rows().isEmpty());
    assertThatThrownBy(() -> reader.getTop(TopDimension.KEY)).hasMessageContaining("admin right");
    assertThat(CLUSTER.fetchMetrics("server-a-0") + CLUSTER.fetchMetrics("server-a-1"))
        .contains("flipstore_server_table_lookups_total{table=\"people\"}", "{caller=\"admin\"}")
        .doesNotContain("example.com");
    CLUSTER.runInProcess("purge people --yes").assertSuccess();
    assertThat(CLUSTER.runInProcess("top --by key").assertSuccess().stdout())
        .doesNotContain("example.com");
  }

  private static Configuration createCaller(String name, String option) throws Exception {
    Path directory = CLUSTER.getLocalCluster().getDirectory();
    String token =
        CLUSTER
            .runCommand("token", "create", name, "--rights=read", option, "--dir", directory)
            .assertSuccess()
            .stdout();
    return configuration.withSetting(
        "token_file", Files.writeString(directory.resolve(name + ".token"), token));
  }

  @SuppressWarnings("deprecation") // The replacement takes key stores, not an SSLContext.
  private static String getValue(String token) {
    DefaultJedisClientConfig.Builder options =
        DefaultJedisClientConfig.builder()
            .timeoutMillis(60_000)
            .password(token)
            .ssl(true)
            .sslSocketFactory(
                configuration.findTls().orElseThrow().createSslContext().getSocketFactory());
    try (Jedis jedis = new Jedis(HostAndPort.from(gateway.getRespAddress()), options.build())) {
      return jedis.get("people:key");
    }
  }

  private static byte[] fetchValue(Configuration caller) throws IOException {
    return new ServiceClient(caller)
        .sendRequest(
            "GET",
            gateway.getHttpAddress(),
            "/v1/tables/people/keys/key",
            null,
            Duration.ofSeconds(30));
  }
}

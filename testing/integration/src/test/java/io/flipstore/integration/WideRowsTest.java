package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

/** Follows a table of several columns from format 1 to format 2, and reads its fields. */
class WideRowsTest {
  private static final int ROW_COUNT = 4000;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options ->
          options
              .gatewaysEnabled(true)
              .addOverrides("client.timeout=30s", "coordinator.initial_feature_level=0"));

  @TempDir Path directory;

  @Test
  void finalizedUpgradeCompressesRowsThatReadAsBefore() throws Exception {
    assertThat(pushProfiles(0)).isOne();
    CLUSTER.runInProcess("finalize-upgrade").assertSuccess();
    assertThat(pushProfiles(1)).isEqualTo(2);

    List<String> keys = IntStream.rangeClosed(1, ROW_COUNT).mapToObj(Integer::toString).toList();
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      assertThat(client.getAll("profiles", keys, 2))
          .map(LookupResult::valueAsString)
          .isEqualTo(
              keys.stream()
                  .map(key ->
                      "{\"referrer\":\"%s0\",\"device_type\":\"mobile\",\"country\":\"DE\"}"
                          .formatted(key))
                  .toList());
      assertThat(client.getFields("profiles", "7", List.of("country", "referrer")).valueAsString())
          .isEqualTo("{\"referrer\":\"70\",\"country\":\"DE\"}");
    }
    CLUSTER.pushTable("links", Map.of("a", "b", "b", "c"));
    LocalNode gateway = CLUSTER.getLocalCluster().getNode("gateway-a");
    try (Jedis jedis =
        new Jedis(
            HostAndPort.from(gateway.getRespAddress()),
            DefaultJedisClientConfig.builder().timeoutMillis(60_000).build())) {
      assertThat(jedis.hmget("profiles:7", "country", "age")).containsExactly("DE", null);
      assertThat(jedis.hgetAll("profiles:7")).hasSize(3).containsEntry("referrer", "70");
      List<?> chain =
          (List<?>)
              jedis.sendCommand(() -> "CHAIN".getBytes(StandardCharsets.UTF_8), "links:a", "links");
      assertThat(chain.toArray()).containsExactly(1L, new byte[] {'b'}, new byte[] {'c'});
    }
  }

  /** Returns the format version of the build. */
  private int pushProfiles(int firstKey) throws IOException {
    Path file = directory.resolve("profiles.csv");
    Files.write(
        file,
        Stream.concat(
                Stream.of("key,referrer,device_type,country"),
                IntStream.range(firstKey, firstKey + ROW_COUNT)
                    .mapToObj(key -> key + "," + key + "0,mobile,DE"))
            .toList());
    CLUSTER.runInProcess("push", "profiles", file, "--wait").assertSuccess();
    return CLUSTER
        .runInProcess("inspect", "profiles", "--json")
        .assertSuccess()
        .parseJson()
        .get("format_version")
        .intValue();
  }
}

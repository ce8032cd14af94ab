package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupListener;
import io.flipstore.client.UnknownTableException;
import io.flipstore.client.VersionUnavailableException;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.http.ServiceClient;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Follows the latency that clients measure through the servers to the coordinator and the CLI. */
class ClientLatencyTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options -> options.serversPerZone(1).groupsPerZone(1).gatewaysEnabled(true));

  @Test
  void coordinatorAndMicrometerCountEveryCallOnce() throws Exception {
    CLUSTER.pushTable("counted", Map.of("k", "v"));
    MeterRegistry registry = new SimpleMeterRegistry();
    // The listener of docs/reference/monitoring.md.
    LookupListener listener =
        (table, nanos, hits, absent, errors) -> {
          registry.timer("flipstore.lookup", "table", table).record(nanos, TimeUnit.NANOSECONDS);
          registry.counter("flipstore.keys", "table", table, "result", "hit").increment(hits);
          registry.counter("flipstore.keys", "table", table, "result", "absent").increment(absent);
          registry.counter("flipstore.keys", "table", table, "result", "error").increment(errors);
        };
    try (FlipstoreClient client =
        CLUSTER.prepareClient("a").cacheSize(1024).ioThreads(2).lookupListener(listener).build()) {
      for (int index = 0; index < 100; index++) {
        client.get("counted", index < 70 ? "k" : "absent");
      }
      assertThat(client.getMetrics().cacheHitCount()).isPositive();
      client.getAll("counted", List.of("k", "x", "y"));
      assertThatThrownBy(() -> client.get("counted", new byte[1], 2, Duration.ofMillis(50)))
          .isInstanceOf(FlipstoreException.class);
      // A token of another cluster fails before its timeout.
      assertThatThrownBy(() -> client.get("counted", "k", 99))
          .isInstanceOf(VersionUnavailableException.class);
      assertThatThrownBy(() -> client.get("misspelled", "k"))
          .isInstanceOf(UnknownTableException.class);
    }
    try (FlipstoreClient client =
        CLUSTER
            .prepareClient("elsewhere")
            .lookupListener((_, _, _, _, _) -> {
              throw new IllegalStateException("The listener fails on purpose");
            })
            .build()) {
      assertThat(client.get("counted", "k").isPresent()).isTrue();
    }

    assertThat(registry.get("flipstore.lookup").timers())
        .singleElement()
        .satisfies(timer -> {
          assertThat(timer.count()).isEqualTo(103);
          assertThat(timer.max(TimeUnit.MILLISECONDS)).isGreaterThanOrEqualTo(50);
        });
    assertThat(registry.get("flipstore.keys").tag("result", "hit").counter().count()).isEqualTo(71);
    waitForMetrics(
        "flipstore_client_lookup_seconds_count{table='counted',zone='a'} 103\n",
        "flipstore_client_lookup_seconds_count{table='counted',zone='_other'} 1\n",
        "flipstore_client_lookup_seconds_bucket{table='counted',zone='a',le='0.005'}",
        "flipstore_client_keys_total{result='hit',table='counted',zone='a'} 71.0",
        "flipstore_client_keys_total{result='absent',table='counted',zone='a'} 32.0",
        "flipstore_client_keys_total{result='error',table='counted',zone='a'} 2.0");
    assertThat(CLUSTER.fetchMetrics("coordinator-0")).doesNotContain("misspelled");
  }

  @Test
  void gatewayExportsAndReportsItsLookups() throws Exception {
    CLUSTER.pushTable("proxied", Map.of("k", "v"));
    ServiceClient http = new ServiceClient(Configuration.createEmpty());
    String address = CLUSTER.getLocalCluster().getNode("gateway-a").getHttpAddress();
    assertThat(http.sendRequest("GET", address, "/v1/tables/proxied/keys/k", null, TIMEOUT))
        .asString()
        .isEqualTo("v");

    assertThat(CLUSTER.fetchMetrics("gateway-a"))
        .contains("flipstore_gateway_lookup_seconds_count{table=\"proxied\"} 1\n");
    waitForMetrics("flipstore_client_lookup_seconds_count{table='proxied',zone='a'} 1\n");
  }

  @Test
  void pushAndVersionsPrintThePauseDuringASwap() throws Exception {
    LocalCluster nodes = CLUSTER.getLocalCluster();
    CLUSTER.pushTable("swapped", Map.of(BackgroundLookups.PRESENT_KEY, "1"));
    // The swap cannot end before the pause, however slow the machine is.
    CLUSTER.runInProcess("policy swapped --soak-time 10m").assertSuccess();
    try (var _ = new BackgroundLookups(CLUSTER.prepareClient("a").build(), "swapped")) {
      waitForMetrics("flipstore_client_lookup_seconds_count{table='swapped'");
      RunningCommand push =
          CLUSTER.startCommand(
              "push",
              "swapped",
              CLUSTER.writeCsv(Map.of(BackgroundLookups.PRESENT_KEY, "2")),
              "--wait");
      await().atMost(TIMEOUT).until(() -> fetchSwapLatency().hasNonNull("before"));
      nodes.pauseNode("server-a-0");
      Thread.sleep(1000);
      nodes.resumeNode("server-a-0");
      CLUSTER.runInProcess("policy swapped --soak-time 4s").assertSuccess();

      assertThat(push.waitForResult().assertSuccess().stdout())
          .containsPattern("before the swap: p90 [0-9.]+ ms, p99 [0-9.]+ ms")
          .containsPattern("during the swap: p90 [0-9.]+ ms, p99 [0-9]{3,}[.0-9]+ ms [(]zone a[)]");
    }
    assertThat(fetchSwapLatency().at("/during/p99_micros").asInt()).isGreaterThan(600_000);
    assertThat(CLUSTER.runInProcess("versions swapped").stdout())
        .containsPattern("[0-9.]+/[0-9.]+ ms +[0-9.]+/[0-9]{3,}[.0-9]+ ms");
  }

  @Test
  void outageIsPlottedOnceAndAtItsTime() throws Exception {
    LocalCluster nodes = CLUSTER.getLocalCluster();
    CLUSTER.pushTable("paused", Map.of(BackgroundLookups.PRESENT_KEY, "1"));
    Map<Long, Long> errorCountsByWindow = new ConcurrentHashMap<>();
    LookupListener listener =
        (_, _, _, _, errors) ->
            errorCountsByWindow.merge(
                System.currentTimeMillis() / 10_000 * 10_000, (long) errors, Long::sum);
    try (var lookups =
        new BackgroundLookups(
            CLUSTER
                .prepareClient("a")
                .timeout(Duration.ofSeconds(1))
                .lookupListener(listener)
                .build(),
            "paused")) {
      waitForMetrics("flipstore_client_lookup_seconds_count{table='paused'");
      nodes.pauseNode("server-a-0");
      Thread.sleep(16_000);
      // The server's batches time out and are sent again, and every copy arrives late.
      nodes.pauseNode("coordinator-0");
      nodes.resumeNode("server-a-0");
      Thread.sleep(5_000);
      nodes.resumeNode("coordinator-0");

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> {
            Map<Long, Long> plotted = fetchErrorCountsByWindow("paused");
            assertThat(plotted.values().stream().mapToLong(count -> count).sum())
                .isPositive()
                .isEqualTo(lookups.getErrorCount());
            errorCountsByWindow.forEach((startMillis, count) ->
                assertThat(plotted.getOrDefault(startMillis, 0L))
                    .isCloseTo(count, within(3L * BackgroundLookups.LOOKUPS_PER_SECOND)));
          });
    }
  }

  private static Map<Long, Long> fetchErrorCountsByWindow(String table) throws IOException {
    return new ServiceClient(Configuration.createEmpty())
        .getJson(
            CLUSTER.getLocalCluster().getNode("coordinator-0").getHttpAddress(),
            "/console/tables/" + table + "/latency",
            JsonNode.class,
            TIMEOUT)
        .at("/zones/0/last_hour")
        .valueStream()
        .collect(
            Collectors.toMap(
                point -> point.required("start_at_millis").asLong(),
                point -> point.required("error_count").asLong()));
  }

  private static JsonNode fetchSwapLatency() {
    return CLUSTER.runInProcess("versions swapped --json").parseJson().at("/versions/1/latency");
  }

  private static void waitForMetrics(String... expectedLines) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(CLUSTER.fetchMetrics("coordinator-0").replace('"', '\''))
                .contains(expectedLines));
  }
}

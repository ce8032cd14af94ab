package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.integration.support.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks that builds that would give wrong answers do not stay live on real servers. */
class FailedSwapTest {
  /** The canary check evaluates the hit rate of at least 50 distinct keys. */
  private static final int KEY_COUNT = 100;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options -> options.zoneCount(2).serversPerZone(1).groupsPerZone(1));

  @Test
  void buildIdOfADroppedTableDoesNotBringBackItsAnswers() throws Exception {
    String buildId = "00000000000000aa";
    CLUSTER
        .runCommand(
            "push",
            "first",
            CLUSTER.writeCsv(Map.of("shared", "first")),
            "--build-id",
            buildId,
            "--wait")
        .assertSuccess();
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      assertThat(client.get("first", "shared").value()).asString().isEqualTo("first");
      assertThat(client.get("first", "own").isPresent()).isFalse();
      CLUSTER.runCommand("drop", "first", "--yes").assertSuccess();
      Map<String, String> rows = Map.of("shared", "second", "own", "value");

      assertThat(
              CLUSTER
                  .runCommand(
                      "push", "second", CLUSTER.writeCsv(rows), "--build-id", buildId, "--wait")
                  .assertExitCode(1)
                  .stderr())
          .contains(buildId);
      CLUSTER.pushTable("second", rows);

      assertThat(client.get("second", "shared").value()).asString().isEqualTo("second");
      assertThat(client.get("second", "own").isPresent()).isTrue();
    }
  }

  @Test
  void hitRateCollapseRollsBackBeforeTheSecondZoneFlips() throws Exception {
    CLUSTER.pushTable("cookies", createRows("popular"));
    CLUSTER.runCommand("policy", "cookies", "--soak-time", "2m").assertSuccess();
    Path wrongKeys = CLUSTER.writeCsv(createRows("POPULAR"));
    try (FlipstoreClient client =
            CLUSTER.prepareClient("a").timeout(Duration.ofSeconds(10)).build();
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      for (int index = 0; index < 500; index++) {
        assertThat(client.get("cookies", "popular" + (index % KEY_COUNT)).isPresent()).isTrue();
      }
      AtomicInteger lookupCount = new AtomicInteger();
      Future<?> lookups =
          executor.scheduleWithFixedDelay(
              () -> client.get("cookies", "popular" + (lookupCount.getAndIncrement() % KEY_COUNT)),
              0,
              2,
              TimeUnit.MILLISECONDS);

      JsonNode result =
          CLUSTER
              .runCommand("push", "cookies", wrongKeys, "--wait", "--json")
              .assertExitCode(1)
              .parseJson();

      assertThat(result.get("outcome").asText()).isEqualTo("rolled_back");
      assertThat(result.get("reason").asText()).contains("hit rate fell from 100.0% to 0.0%");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> client.get("cookies", "popular0").version() == 3);
      assertThat(client.get("cookies", "popular0").isPresent()).isTrue();
      assertThat(lookups).as("a failed lookup would have ended the task").isNotDone();
    }
    CoordinatorClient coordinator =
        CoordinatorClient.create(CLUSTER.getLocalCluster().loadConfiguration());
    assertThat(coordinator.getVersionStatus("cookies", 2).timings().activatedAtMillis())
        .containsOnlyKeys("a");
  }

  private static Map<String, String> createRows(String keyPrefix) {
    return IntStream.range(0, KEY_COUNT)
        .boxed()
        .collect(Collectors.toMap(index -> keyPrefix + index, _ -> "value"));
  }
}

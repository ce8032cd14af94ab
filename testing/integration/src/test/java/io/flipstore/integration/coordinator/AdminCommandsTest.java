package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the admin commands in this JVM, against a cluster of real processes. */
class AdminCommandsTest {
  private static final String COORDINATOR = "coordinator-0";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          options -> options.addOverrides("swap.settle_time=300ms", "swap.drain_time=100ms"));

  @Test
  void repeatedRollbackNeverReturnsToBuildThatItLeft() throws Exception {
    for (String value : List.of("first", "second", "third")) {
      pushValue("history", value).assertSuccess();
    }

    assertThat(getField(runCommand("rollback history --wait --json"), "version")).isEqualTo("4");
    assertThat(readValue("history")).isEqualTo("second");
    runCommand("rollback history --wait").assertSuccess();
    assertThat(readValue("history")).isEqualTo("first");
    assertFailure(runCommand("rollback history"), "no earlier build");
    runCommand("rollback history --to 3").assertSuccess();
    assertThat(runCommand("wait history").assertSuccess().stdout())
        .contains("Version 6", "is live");
    assertThat(readValue("history")).isEqualTo("third");
    assertThat(runCommand("versions history").stdout()).hasLineCount(7).contains("rollback");
    assertThat(runCommand("versions history --json").parseJson().get("versions")).hasSize(6);
  }

  @Test
  void retriedPushMakesOneVersion() throws Exception {
    CommandResult first = pushValue("retried", "first", "--idempotency-key", "run-1");
    CommandResult retry = pushValue("retried", "second", "--idempotency-key", "run-1");

    assertThat(getField(first, "outcome")).isEqualTo("live");
    assertThat(retry.assertSuccess().stdout()).isEqualTo(first.stdout());
    assertThat(listBuilds("retried")).hasSize(1);
  }

  @Test
  void retriedPushAndWaitReportWhatBecameOfTheVersion() throws Exception {
    pushValue("outcomes", "good", "--idempotency-key", "run-1").assertSuccess();
    pushValue("outcomes", "bad", "--idempotency-key", "run-2").assertSuccess();
    assertThat(getField(pushValue("outcomes", "good", "--idempotency-key", "run-1"), "outcome"))
        .isEqualTo("replaced");

    pushValue("outcomes", "bad").assertSuccess();
    runCommand("rollback outcomes --wait").assertSuccess();
    assertThat(readValue("outcomes")).isEqualTo("good");
    assertFailure(pushValue("outcomes", "bad", "--idempotency-key", "run-2"), "now has version 4");
    assertFailure(runCommand("wait outcomes 3"), "now has version 4");

    runCommand("drop outcomes --yes").assertSuccess();
    assertFailure(pushValue("outcomes", "good", "--idempotency-key", "run-1"), "was dropped");
    assertFailure(runCommand("wait outcomes"), "was dropped");
    pushValue("outcomes", "new").assertSuccess();
    assertFailure(runCommand("rollback outcomes"), "no earlier build");
  }

  @Test
  void olderDataTimeIsRejected() throws Exception {
    pushValue("timed", "fresh", "--data-time", "2026-06-02").assertSuccess();

    assertFailure(
        pushValue("timed", "backfill", "--data-time", "2026-06-02T01:00:00+02:00"), "data time");
    pushValue("timed", "invalid", "--data-time", "yesterday").assertExitCode(2);
    assertThat(readValue("timed")).isEqualTo("fresh");
  }

  @Test
  void shrunkenTableNeedsForceOrLowerThreshold() throws Exception {
    Path large = CLUSTER.writeCsv(Map.of("k", "large", "b", "2", "c", "3"));
    runCommand("push shrunk --wait", large).assertSuccess();

    CommandResult rejected = pushValue("shrunk", "small");
    assertFailure(rejected, "fell from 3");
    assertThat(rejected.parseJson().get("outcome").asText()).isEqualTo("rejected");
    String buildId = rejected.parseJson().get("build_id").asText();
    assertFailure(runCommand("publish shrunk --dry-run", buildId), "would be rejected");
    runCommand("policy shrunk --min-record-count-ratio 0.1 --soak-time 2s").assertSuccess();
    assertThat(runCommand("publish shrunk --dry-run", buildId).stdout())
        .contains("be accepted", "Space needed");
    assertThat(readValue("shrunk")).isEqualTo("large");

    runCommand("policy shrunk --min-record-count-ratio 0.9").assertSuccess();
    assertFailure(runCommand("policy shrunk --min-hit-rate-ratio 7"), "from 0 to 1");
    assertThat(getField(runCommand("policy shrunk --json"), "soak_millis")).isEqualTo("2000");
    runCommand("publish shrunk --force --wait", buildId).assertSuccess();
    assertThat(readValue("shrunk")).isEqualTo("small");
  }

  @Test
  void forceDoesNotPublishIncompleteBuild() throws Exception {
    BuildId buildId = buildValue("incomplete");
    String key = BucketLayout.getPartitionKey("incomplete", buildId, 0);
    try (BlobStore store = CLUSTER.openBlobStore()) {
      store.put(key, new byte[10]);
      assertFailure(runCommand("publish incomplete --force", buildId), "has 10 bytes");
      store.delete(key);
      assertFailure(runCommand("publish incomplete --force", buildId), "is missing");
    }
    assertFailure(runCommand("publish incomplete", new BuildId(7)), "no finished build");
  }

  @Test
  void freezeBlocksPublishesUntilUnfreezeAndIsAudited() throws Exception {
    pushValue("frozen", "first").assertSuccess();
    runCommand("freeze frozen").assertSuccess();

    assertFailure(pushValue("frozen", "second"), "is frozen");
    assertThat(runCommand("status").stdout()).contains("frozen (frozen)");
    runCommand("unfreeze").assertSuccess();
    assertThat(getField(pushValue("frozen", "third"), "version")).isEqualTo("2");
    runCommand("freeze frozen").assertSuccess();
    runCommand("unfreeze frozen").assertSuccess();
    assertThat(getField(pushValue("frozen", "fourth"), "version")).isEqualTo("3");
    assertThat(CLUSTER.getLocalCluster().getDataDirectory(COORDINATOR).resolve("audit.log"))
        .content()
        .containsSubsequence(
            "\"action\":\"freeze\",\"target\":\"frozen\"",
            "\"state\":\"rejected\"",
            "\"action\":\"unfreeze\"");
  }

  @Test
  void dropNeedsConfirmationAndKeepsVersionNumbers() throws Exception {
    pushValue("obsolete", "first").assertSuccess();

    assertFailure(CLUSTER.runCommand("drop", "obsolete"), "Not confirmed");
    assertThat(readValue("obsolete")).isEqualTo("first");
    runCommand("drop obsolete --yes").assertSuccess();
    runCommand("get obsolete k").assertExitCode(1);
    runCommand("purge obsolete --yes --wait").assertSuccess();
    assertThat(listBuilds("obsolete")).isEmpty();
    assertThat(getField(pushValue("obsolete", "second"), "version")).isEqualTo("2");
  }

  @Test
  void purgeReportsEachBuildOnce() throws Exception {
    String oldBuild = getField(pushValue("recounted", "old"), "build_id");
    String liveBuild = getField(pushValue("recounted", "live"), "build_id");

    assertThat(purgeBuilds("recounted")).containsExactly(oldBuild);
    runCommand("drop recounted --yes").assertSuccess();
    assertThat(purgeBuilds("recounted")).containsExactly(liveBuild);
    assertThat(purgeBuilds("recounted")).isEmpty();
    assertThat(listBuilds("recounted")).isEmpty();
  }

  private List<String> purgeBuilds(String table) throws Exception {
    CommandResult purge = runCommand("purge " + table + " --yes --wait --json").assertSuccess();
    return purge.parseJson().get("build_ids").valueStream().map(JsonNode::asText).toList();
  }

  @Test
  void purgeDeletesOldBuildsEverywhereAndListsPendingServers() throws Exception {
    String oldBuild = getField(pushValue("private", "old"), "build_id");
    buildValue("private");
    String liveBuild = getField(pushValue("private", "live"), "build_id");
    BuildId nextBuild = buildValue("private");
    LocalCluster nodes = CLUSTER.getLocalCluster();
    nodes.pauseNode("server-a-1");

    CommandResult purge = runCommand("purge private --yes --json");
    nodes.resumeNode("server-a-1");

    assertThat(purge.assertSuccess().parseJson().get("pending_server_ids").toString())
        .contains("server-a-1");
    assertThat(listBuilds("private")).containsExactlyInAnyOrder(liveBuild, nextBuild.toString());
    assertFailure(runCommand("rollback private --to 1"), "purged");
    runCommand("purge private --yes --wait").assertSuccess();
    try (Stream<Path> files =
        Files.walk(nodes.getDataDirectory("server-a-1").resolve("tables/private"))) {
      assertThat(files.filter(Files::isRegularFile))
          .isNotEmpty()
          .noneMatch(file -> file.toString().contains(oldBuild));
    }
    assertThat(readValue("private")).isEqualTo("live");
  }

  @Test
  void retentionKeepsLiveVersionAndRollbackTarget() throws Exception {
    runCommand("policy retained --retained-build-count 0").assertSuccess();
    pushValue("retained", "first").assertSuccess();
    String target = getField(pushValue("retained", "second"), "build_id");
    String live = getField(pushValue("retained", "third"), "build_id");

    prepareWait()
        .untilAsserted(
            () -> assertThat(listBuilds("retained")).containsExactlyInAnyOrder(target, live));
    runCommand("rollback retained --to 1").assertExitCode(1);
    runCommand("rollback retained --wait").assertSuccess();
    assertThat(readValue("retained")).isEqualTo("second");
  }

  @Test
  void drainKeepsZoneCoverageAndPrecedesDecommission() throws Exception {
    pushValue("drained", "value").assertSuccess();
    assertFailure(runCommand("decommission server-a-0"), "still serving");
    assertFailure(runCommand("drain server-a-0 server-a-1"), "without a replica");

    assertThat(runCommand("drain server-a-1 --wait").assertSuccess().stdout()).contains("drained");
    assertFailure(runCommand("drain server-a-0"), "without a replica");
    assertThat(runCommand("undrain server-a-1").stdout()).contains("serving");
    prepareWait().untilAsserted(() -> runCommand("drain server-a-0 --wait").assertSuccess());
    runCommand("decommission server-a-0").assertSuccess();
    assertThat(runCommand("status --json").parseJson().get("servers")).hasSize(1);
    assertThat(readValue("drained")).isEqualTo("value");

    CLUSTER.getLocalCluster().killNode("server-a-0");
    CLUSTER.getLocalCluster().addServer("a");
  }

  @Test
  void leaderExportsAlertMetrics() throws Exception {
    pushValue("measured", "value").assertSuccess();

    assertThat(CLUSTER.fetchMetrics(COORDINATOR))
        .contains(
            "flipstore_coordinator_is_leader 1",
            "flipstore_coordinator_coverage_ratio{table=\"measured\",zone=\"a\"} 1",
            "flipstore_coordinator_lease_remaining_seconds{table=\"measured\"}",
            "flipstore_coordinator_build_age_seconds{table=\"measured\"}",
            "flipstore_coordinator_server_disk_free_ratio{zone=\"a\"}");

    runCommand("publish measured", new BuildId(7)).assertExitCode(1);
    assertThat(CLUSTER.fetchMetrics(COORDINATOR))
        .contains("flipstore_coordinator_last_swap_failed{table=\"measured\"} 1");
  }

  @Test
  void invalidRequestsGetClearErrors() {
    assertFailure(runCommand("versions unknown"), "unknown");
    assertFailure(runCommand("drain server-x"), "server-x");
    ServiceClient http = new ServiceClient(CLUSTER.getLocalCluster().loadConfiguration());
    String address = CLUSTER.getLocalCluster().getNode(COORDINATOR).getAddress();
    Duration timeout = Duration.ofSeconds(30);

    assertThatThrownBy(
            () -> http.sendRequest("GET", address, "/v1/status?api_version=99", null, timeout))
        .hasMessageContaining("API version 99, but this coordinator has version 1");
    assertThatThrownBy(
            () -> http.sendRequest("POST", address, "/v1/publish", Map.of("table", "t"), timeout))
        .hasMessageContaining("idempotency_key is required");
  }

  private static CommandResult pushValue(String table, String value, String... options)
      throws IOException {
    Path input = CLUSTER.writeCsv(Map.of("k", value));
    return runCommand(
        "push --wait --json " + table,
        Stream.concat(Stream.of(input), Stream.of(options)).toArray());
  }

  private static BuildId buildValue(String table) throws IOException {
    Path input = CLUSTER.writeCsv(Map.of("k", "unpublished"));
    return BuildId.parse(getField(runCommand("build --json " + table, input), "build_id"));
  }

  private static String readValue(String table) {
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      return new String(client.get(table, "k").value(), UTF_8);
    }
  }

  private static List<String> listBuilds(String table) throws IOException {
    try (BlobStore store = CLUSTER.openBlobStore()) {
      return new BuildRepository(store)
          .listBuilds(table).stream().map(build -> build.buildId().toString()).toList();
    }
  }

  private static String getField(CommandResult result, String name) {
    return result.assertSuccess().parseJson().required(name).asText();
  }

  private static void assertFailure(CommandResult result, String expectedText) {
    assertThat(result.assertExitCode(1).stderr()).contains(expectedText);
  }

  /** Runs the space-separated {@code command}, followed by {@code extraArguments}. */
  private static CommandResult runCommand(String command, Object... extraArguments) {
    return CLUSTER.runInProcess(command, extraArguments);
  }
}

package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the commands for datasets and staged builds against a cluster of real processes. */
class DatasetCommandsTest {
  private static final String COORDINATOR = "coordinator-0";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          options -> options.addOverrides("swap.settle_time=300ms", "swap.drain_time=100ms"));

  @Test
  void liveTablesJoinSwapRollBackAndAreRestoredTogether() throws Exception {
    runCommand("publish cookies --wait", buildValue("cookies", "person-0"));
    runCommand("publish cookies --wait", buildValue("cookies", "person-1"));
    runCommand("publish segments --wait", buildValue("segments", "segment-1"));

    assertThat(runCommand("dataset create identity cookies segments")).contains("at version 3");
    assertThat(readValues("cookies", "segments")).containsExactly("3:person-1", "3:segment-1");

    runCommand(
        "dataset publish identity --wait",
        "cookies=" + buildValue("cookies", "person-2"),
        "segments=" + buildValue("segments", "segment-2"));
    assertThat(readValues("cookies", "segments")).containsExactly("4:person-2", "4:segment-2");

    assertThat(runCommand("dataset rollback identity --wait"))
        .contains("Version 5 of dataset identity");
    assertThat(readValues("cookies", "segments")).containsExactly("5:person-1", "5:segment-1");

    String stagedBuild = buildValue("segments", "segment-3");
    runCommand("stage segments --wait", stagedBuild);
    runCommand("freeze cookies");
    runCommand("policy segments --soak-time 2s");
    restoreCoordinator();

    assertThat(runCommand("status"))
        .contains("cookies (dataset identity) (frozen)", "staged build " + stagedBuild);
    assertThat(runCommand("policy segments")).containsPattern("soak-time +2s");
    assertError("publish segments " + stagedBuild, 1, "also has the live tables [cookies]");
    assertError("publish segments --if-version 5 " + stagedBuild, 1, "newest version is 1000006");
    runCommand("publish segments --wait --if-version 1000006", stagedBuild);
    assertThat(readValues("cookies", "segments"))
        .containsExactly("1000007:person-1", "1000007:segment-3");
  }

  @Test
  void stagedBuildIsInvisibleAndNeedsNoDownloadAfterARestart() throws Exception {
    runCommand("publish staged --wait", buildValue("staged", "old"));
    String buildId = buildValue("staged", "new");

    assertThat(runCommand("get staged k x --build", buildId))
        .isEqualToIgnoringWhitespace("k new x (absent)");
    assertThat(runCommand("stage staged --wait", buildId)).contains("is staged");
    assertThat(readValues("staged")).containsExactly("1:old");

    CLUSTER.getLocalCluster().restartNode("server-a-0");
    runCommand("publish staged --wait", buildId);
    assertThat(readValues("staged")).containsExactly("2:new");
    assertThat(CLUSTER.fetchMetric("server-a-0", "flipstore_server_downloaded_bytes_total"))
        .isZero();
    assertThat(runCommand("stage staged --wait", buildId))
        .contains("already published as version 2");
    assertThat(runCommand("unstage staged")).contains("no staged build");
  }

  @Test
  void droppedTableDoesNotDecideTheOutcomeOfItsDataset() throws Exception {
    runCommand("dataset create pair left right");
    for (String value : List.of("old", "new")) {
      runCommand(
          "dataset publish pair --wait",
          "left=" + buildValue("left", value),
          "right=" + buildValue("right", value));
    }
    runCommand("dataset rollback pair --idempotency-key retried --wait");
    runCommand("drop left --yes");

    assertThat(runCommand("wait pair")).contains("is live");
    assertThat(runCommand("dataset rollback pair --idempotency-key retried --wait"))
        .contains("is live");
  }

  @Test
  void nameThatADatasetSharesWithADroppedTableMeansThatTable() throws Exception {
    runCommand("dataset create shared shared remaining");
    runCommand(
        "dataset publish shared --wait",
        "shared=" + buildValue("shared", "value"),
        "remaining=" + buildValue("remaining", "value"));
    runCommand("drop shared --yes");

    assertError("wait shared", 1, "was dropped");
  }

  @Test
  void invalidRequestsGetClearErrors() throws Exception {
    runCommand("dataset create empty member");
    String buildId = buildValue("outsider", "value");

    assertError("dataset publish empty outsider=" + buildId, 1, "has no table 'outsider'");
    assertError("dataset publish unknown outsider=" + buildId, 1, "Unknown table or dataset");
    assertError("dataset publish empty member=" + buildId, 1, "no finished build");
    assertError("dataset publish empty member", 2, "Expected TABLE=BUILD_ID");
    assertError(
        "dataset publish empty member=" + buildId + " member=" + buildId, 2, "more than once");
    assertError("dataset create a/b member", 2, "Invalid dataset name");
    assertError("dataset rollback empty", 1, "no earlier build");
    assertError("stage member " + buildId, 1, "no finished build");
    assertError("get member k --build " + buildId, 1, "no finished build");
  }

  private static void restoreCoordinator() throws Exception {
    LocalCluster nodes = CLUSTER.getLocalCluster();
    nodes.killNode(COORDINATOR);
    PathUtils.deleteDirectory(nodes.getDataDirectory(COORDINATOR));
    nodes.launchNode(COORDINATOR);
    prepareWait().untilAsserted(() -> runCommand("coordinator restore"));
    prepareWait().untilAsserted(() -> runCommand("status")); // The election follows the restore.
  }

  private static String buildValue(String table, String value) throws IOException {
    return CLUSTER
        .runInProcess("build --json " + table, CLUSTER.writeCsv(Map.of("k", value)))
        .assertSuccess()
        .parseJson()
        .required("build_id")
        .asText();
  }

  /** Returns {@code VERSION:VALUE} for each table. */
  private static List<String> readValues(String... tables) {
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      return Stream.of(tables)
          .map(table -> client.get(table, "k"))
          .map(
              result -> result.version() + ":" + new String(result.value(), StandardCharsets.UTF_8))
          .toList();
    }
  }

  private static void assertError(String command, int expectedExitCode, String expectedText) {
    assertThat(CLUSTER.runInProcess(command).assertExitCode(expectedExitCode).stderr())
        .contains(expectedText);
  }

  /** Asserts that the command succeeds, and returns its standard output. */
  private static String runCommand(String command, Object... extraArguments) {
    return CLUSTER.runInProcess(command, extraArguments).assertSuccess().stdout();
  }
}

package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.localcluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs a scheduler's job, and the commands that take a dataset's name, on real processes. */
class PipelineTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options ->
          options
              .serversPerZone(1)
              .groupsPerZone(1)
              .addOverrides("swap.settle_time=300ms", "swap.drain_time=100ms"));

  @TempDir Path directory;

  @Test
  void publisherRetriesRefreshWithoutRebuildingOrUnstagingAnotherRunsBuild() throws Exception {
    runCommand("dataset create identity cookies segments");
    String otherBuildId = buildTable("cookies");
    runCommand("stage cookies", otherBuildId);
    Path config = createConfig("publish", "cookies,segments");
    Path cookies = Files.writeString(directory.resolve("cookies.csv"), "cookie,person\nabc,17\n");
    Path segments = Files.writeString(directory.resolve("segments.csv"), "person,value\n17,golf\n");

    runRefresh(config, "run-1", cookies, segments).assertSuccess();
    Files.delete(cookies);
    Files.delete(segments);
    runRefresh(config, "run-1", cookies, segments).assertSuccess();

    JsonNode status = runCommand("versions cookies");
    assertThat(status.get("versions")).hasSize(1);
    assertThat(status.at("/staged_build/build_id").asText()).isEqualTo(otherBuildId);

    // The retry of a run whose builds are purged reads no input, and so uploads nothing.
    runRefresh(
            config,
            "run-2",
            Files.writeString(directory.resolve("cookies-2.csv"), "cookie,person\nxyz,18\n"),
            Files.writeString(directory.resolve("segments-2.csv"), "person,value\n18,chess\n"))
        .assertSuccess();
    runCommand("purge identity --yes --wait");
    runRefresh(config, "run-1", cookies, segments).assertSuccess();
    assertThat(runCommand("purge segments --yes --wait").get("kept_build_ids")).hasSize(1);
  }

  @Test
  void publishShowsAndLimitsWhatABuildChanges() throws Exception {
    String first =
        runCommand("push scores --wait", writeRows(0, 200, key -> "v" + key))
            .get("build_id")
            .asText();
    String collapsed =
        runCommand("build scores", writeRows(0, 200, _ -> "[1]")).get("build_id").asText();
    assertThat(
            CLUSTER.runInProcess("publish scores --dry-run", collapsed).assertExitCode(1).stderr())
        .contains(
            "100.0% of the keys have one value",
            "0 added, 0 removed, 200 changed against build " + first + ", which is live");

    runCommand("policy scores --max-removed-ratio 0.1");
    Path shifted = writeRows(30, 210, key -> (key == 99 ? "w" : "v") + key);
    assertThat(CLUSTER.runInProcess("push scores", shifted).assertExitCode(1).stderr())
        .contains("10 added, 30 removed, 1 changed", "removes 30 of the 200 keys of version 1");
    JsonNode report = runCommand("push scores --force --wait", shifted);

    assertThat(report.at("/changes/removed_count").asInt()).isEqualTo(30);
    assertThat(CLUSTER.runInProcess("versions scores").stdout())
        .contains("+10 -30 ~1 against " + first);
    assertThat(
            CLUSTER
                .runInProcess("publish scores --dry-run --force", collapsed)
                .assertSuccess()
                .stdout())
        .contains(first + ", but the live build is " + report.get("build_id").asText());
  }

  @Test
  void commandsTakeTheNameOfADataset() throws Exception {
    runCommand("dataset create pair left right");
    for (int version = 1; version <= 2; version++) {
      String publish =
          "dataset publish pair left=" + buildTable("left") + " right=" + buildTable("right");
      assertThat(runCommand(publish + " --dry-run").get("version").isNull()).isTrue();
      assertThat(runCommand("versions pair").at("/tables/1/versions")).hasSize(version - 1);
      runCommand(publish);
      assertThat(runCommand("wait pair").get("version").asInt()).isEqualTo(version);
    }

    assertThat(runCommand("freeze pair").get("tables")).hasSize(2);
    assertThat(
            CLUSTER
                .runInProcess(
                    "dataset publish pair --dry-run",
                    "left=" + buildTable("left"),
                    "right=" + buildTable("right"))
                .assertExitCode(1)
                .stderr())
        .contains("would be rejected", "frozen");
    assertThat(runCommand("purge pair --yes --wait").findValues("build_ids"))
        .hasSize(2)
        .allMatch(buildIds -> buildIds.size() == 1);
    assertThat(
            Commands.runFlipstore(
                    "purge", "pair", "--yes", "--config", createConfig("admin", "left"))
                .assertExitCode(1)
                .stderr())
        .contains("table 'right'");
  }

  @Test
  void refusedPurgeOfADatasetBarsNoBuildOfAnyTable() throws Exception {
    runCommand("dataset create both first second");
    for (int version = 1; version <= 2; version++) {
      runCommand(
          "dataset publish both --wait",
          "first=" + buildTable("first"),
          "second=" + buildTable("second"));
    }
    CLUSTER.runInProcess("publish second", buildTable("second")).assertExitCode(1);

    CLUSTER.runInProcess("purge both --yes").assertExitCode(1);

    runCommand("rollback both --to 1");
  }

  static CommandResult runRefresh(Path config, String runId, Path cookies, Path segments)
      throws Exception {
    TestPaths.requireProgram("jq");
    return Commands.runProgram(
        "env",
        "FLIPSTORE_CONFIG=" + config,
        "PATH=" + Installation.getCurrent().home().resolve("bin") + ":" + System.getenv("PATH"),
        TestPaths.PROJECT_DIRECTORY.resolve("examples/identity/refresh.sh"),
        runId,
        cookies,
        segments);
  }

  /** Returns a configuration file whose token has only {@code right} on {@code tables}. */
  private static Path createConfig(String right, String tables) throws Exception {
    Path adminConfig = CLUSTER.getLocalCluster().getConfigFile();
    String token =
        CLUSTER
            .runCommand(
                "token",
                "create",
                right + "-job",
                "--rights",
                right,
                "--tables",
                tables,
                "--dir",
                adminConfig.getParent())
            .assertSuccess()
            .stdout();
    Path tokenFile = Files.writeString(adminConfig.resolveSibling(right + "-job.token"), token);
    Path config =
        Files.writeString(
            adminConfig.resolveSibling(right + "-job.yaml"),
            Files.readString(adminConfig)
                .replaceFirst("(?m)^token_file:.*", "token_file: " + tokenFile.getFileName()));
    prepareWait()
        .untilAsserted(() -> Commands.runFlipstore("status", "--config", config).assertSuccess());
    return config;
  }

  private static Path writeRows(int startKey, int endKey, IntFunction<String> values)
      throws IOException {
    return CLUSTER.writeCsv(
        IntStream.range(startKey, endKey)
            .boxed()
            .collect(Collectors.toMap(key -> "k" + key, values::apply)));
  }

  private static String buildTable(String table) throws IOException {
    return runCommand("build", table, CLUSTER.writeCsv(Map.of("k", "v"))).get("build_id").asText();
  }

  private static JsonNode runCommand(String command, Object... arguments) throws IOException {
    return CLUSTER.runInProcess(command + " --json", arguments).assertSuccess().parseJson();
  }
}

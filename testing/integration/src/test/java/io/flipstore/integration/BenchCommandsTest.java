package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.TestCluster;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchCommandsTest {
  private static final String LIGHT_LOAD = " --rate=200 --warm-up=0s --set=client.timeout=20s";

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  @TempDir Path directory;

  @Test
  void swapRunsTwoSwapsAndRollbackOnItsOwnCluster() throws Exception {
    Path plot = directory.resolve("latency.svg");
    JsonNode report =
        runBench(
                "swap --zones=1 --servers-per-zone=2 --keys=20000 --shape=mixed --steady=1s --echo=1s --window=1s --json"
                    + LIGHT_LOAD,
                "--plot",
                plot)
            .assertSuccess()
            .parseJson();
    assertThat(report.get("swaps").findValuesAsText("version")).contains("2", "3", "4");
    assertThat(report.get("answer_count").asLong()).isPositive();
    assertThat(report.get("error_count").asLong()).isZero();
    assertThat(report.get("unverified_version_count").asLong()).isZero();
    assertThat(plot).content().contains("echo p99");
  }

  @Test
  void checkMergesHistoriesOfSeparateCommands() throws Exception {
    String dataset = " --table=many --tables=3 --keys=9000 --shape=tiny";
    JsonNode shard =
        runBench("generate --shards=2 --shard=1 --json" + dataset).assertSuccess().parseJson();
    JsonNode versions =
        runBench("publish 1 --json" + dataset, "--history", directory).assertSuccess().parseJson();
    runBench("load --duration=1s --batch-size=10" + dataset + LIGHT_LOAD, "--history", directory)
        .assertSuccess();
    JsonNode report = runBench("check --json", directory).assertSuccess().parseJson();

    assertThat(shard.findValuesAsText("table")).containsExactly("many-01", "many-02");
    assertThat(versions.findValuesAsText("build_id"))
        .containsAll(shard.findValuesAsText("build_id"));
    assertThat(report.get("answer_count").asLong()).isPositive();
    assertThat(report.get("unverified_version_count").asLong()).isZero();
  }

  @Test
  void loadAcceptsGeneratedCsvAndRejectsMissingRows() throws Exception {
    Path csv = directory.resolve("table.csv");
    runBench("generate --table=text --shape=uuid --keys=1000", "--csv", csv).assertSuccess();
    CLUSTER.runCommand("push", "text", csv, "--wait").assertSuccess();
    String load =
        "load --table=text --shape=uuid --distribution=uniform --batch-size=50 --duration=2s"
            + LIGHT_LOAD;

    runBench(load, "--keys=1000").assertSuccess();
    assertThat(runBench(load, "--keys=2000").assertExitCode(1).stdout()).contains("VIOLATION P1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "swap --keys=0",
        "swap --steps=2,undo",
        "load --rate=-1",
        "generate --generation=0"
      })
  void rejectsInvalidOption(String arguments) throws Exception {
    assertThat(runBench(arguments).assertExitCode(2).stderr()).contains("Invalid");
  }

  private static CommandResult runBench(String words, Object... moreArguments) throws Exception {
    return CLUSTER.runCommand(
        Stream.concat(Stream.of(("bench " + words).split(" ")), Stream.of(moreArguments))
            .toArray());
  }
}

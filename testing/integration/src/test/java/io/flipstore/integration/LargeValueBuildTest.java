package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class LargeValueBuildTest {
  private static final int RECORD_COUNT = 16;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  @Test
  void buildsLargestValuesWithManyThreadsInSmallHeap(@TempDir Path directory) throws Exception {
    Path input = directory.resolve("large.csv");
    String value = "x".repeat(16 << 20);
    try (Writer writer = Files.newBufferedWriter(input)) {
      writer.write("key,value\n");
      for (int index = 0; index < RECORD_COUNT; index++) {
        writer.append("key" + index + ",").append(value).append('\n');
      }
    }

    assertThat(getRecordCount(buildInSmallHeap("large", input))).isEqualTo(RECORD_COUNT);
  }

  @Test
  void readsParquetDictionaryThatRepeatsLargeValueInSmallHeap() throws Exception {
    Path resources = TestPaths.PROJECT_DIRECTORY.resolve("ingest/input/src/test/resources");
    // 1,000 rows of 300,000 bytes, and 3,000 rows of 17,000,000 bytes.
    Path valid = resources.resolve("repeated-value.parquet");
    Path oversized = resources.resolve("repeated-oversized-value.parquet");

    assertThat(getRecordCount(buildInSmallHeap("valid", valid))).isEqualTo(1_000);
    assertThat(buildInSmallHeap("oversized", oversized).assertExitCode(1).stderr())
        .contains("row 1: the value has 17000000 bytes");
  }

  private static CommandResult buildInSmallHeap(String table, Path input) throws Exception {
    ProcessBuilder build =
        Commands.prepareFlipstore(
            "build",
            table,
            input,
            "--threads=32",
            "--hash-seed=1",
            "--json",
            "--config",
            CLUSTER.getLocalCluster().getConfigFile());
    build.environment().put("FLIPSTORE_JAVA_OPTIONS", "-Xmx320m");
    return new RunningCommand(build).waitForResult();
  }

  private static int getRecordCount(CommandResult build) {
    return build.assertSuccess().parseJson().required("record_count").asInt();
  }
}

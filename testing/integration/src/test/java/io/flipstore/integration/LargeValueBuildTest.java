package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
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
    ProcessBuilder build =
        Commands.prepareFlipstore(
            "build",
            "large",
            input,
            "--threads=32",
            "--hash-seed=1",
            "--json",
            "--config",
            CLUSTER.getLocalCluster().getConfigFile());
    build.environment().put("FLIPSTORE_JAVA_OPTIONS", "-Xmx320m");

    assertThat(
            new RunningCommand(build)
                .waitForResult()
                .assertSuccess()
                .parseJson()
                .required("record_count")
                .asInt())
        .isEqualTo(RECORD_COUNT);
  }
}

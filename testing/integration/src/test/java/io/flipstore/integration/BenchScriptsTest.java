package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.runtime.PortReservation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the multi-machine scripts with one loopback host that has every role. */
@EnabledOnOs(OS.LINUX)
class BenchScriptsTest {
  private static final Path SCRIPTS =
      TestPaths.PROJECT_DIRECTORY.resolve("testing/benchmarks/multi-host");

  @TempDir Path directory;
  private int basePort;

  @Test
  void buildsPublishesAndSendsCheckedLoad() throws Exception {
    Path hosts =
        Files.writeString(
            directory.resolve("hosts"),
            "127.0.0.1 a coordinator,blob,server,builder,publisher,load\n");
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.sh"),
            Files.readString(SCRIPTS.resolve("scenarios/faults.sh"))
                + "dataset_options=(--keys 1000)\n");
    try (PortReservation ports = PortReservation.reservePorts(40)) {
      basePort = ports.getFirstPort();
      runScript(
          SCRIPTS.resolve("prepare-run.sh"),
          scenario,
          hosts,
          directory.resolve("run"),
          "swap.groups_per_zone=1",
          "client.timeout=20s");
      try {
        runAction("start");
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> Files.readString(directory.resolve("output/blob.log")).contains("Serving"));
        for (String action :
            new String[] {
              "build 1", "wait build", "publish 1", "wait publish", "load 100 0 2s", "wait load"
            }) {
          runAction(action);
        }
      } finally {
        runAction("stop");
      }
    }
    JsonNode report =
        Commands.runFlipstore("bench", "check", "--json", directory.resolve("output"))
            .assertSuccess()
            .parseJson();
    assertThat(report.get("answer_count").asLong()).isPositive();
    assertThat(report.get("unverified_version_count").asLong()).isZero();
  }

  private void runAction(String action) throws Exception {
    Stream<Object> prefix =
        Stream.of(
            directory.resolve("run/host.sh"),
            "127.0.0.1",
            directory.resolve("data"),
            directory.resolve("output"));
    runScript(Stream.concat(prefix, Stream.of(action.split(" "))).toArray());
  }

  private void runScript(Object... command) throws Exception {
    Stream<Object> environment =
        Stream.of("env", "FLIPSTORE_BASE_PORT=" + basePort, "FLIPSTORE_LISTEN_HOST=127.0.0.1");
    Commands.runProgram(Stream.concat(environment, Stream.of(command)).toArray()).assertSuccess();
  }
}

package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.PortReservation;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs a scenario for several machines on two loopback hosts. */
@EnabledOnOs(OS.LINUX)
class ScenarioRunnerTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2");

  @TempDir Path directory;

  @Test
  void buildsPublishesAndSendsCheckedLoad() throws Exception {
    try (PortReservation ports = PortReservation.reservePorts(40)) {
      Commands.runProgram(
              "env",
              "FLIPSTORE_SKIP_BUILD=1",
              TestPaths.PROJECT_DIRECTORY.resolve("testing/benchmarks/run-scenario"),
              "prepare",
              "defaults",
              directory.resolve("run"),
              "hosts=127.0.0.1:a:blob,coordinator,server,builder 127.0.0.2:a:load",
              "base_port=" + ports.getFirstPort(),
              "keys=1000",
              "tables=2",
              "partitions=16",
              "generations=2",
              "rate=100",
              "clients=4",
              "single_client_processes=1",
              "echo_transport=udp",
              "load_heap=256m",
              "client_settings=timeout=20s")
          .assertSuccess();
      try {
        runAction("start");
        runAction(
            "measure", "result", "warm_up=1", "window=2", "echo_steps=wait:2", "steps=wait:2 swap");
      } finally {
        runAction("stop");
      }
    }

    JsonNode result = Json.MAPPER.readTree(directory.resolve("output/result.json").toFile());
    assertThat(result.get("answer_count").asLong()).isPositive();
    assertThat(result.get("unverified_version_count").asLong()).isZero();
    assertThat(result.get("periods").findValuesAsText("name")).contains("swap");
    assertThat(result.at("/swaps/0/publishes").findValuesAsText("outcome"))
        .containsExactly("live", "live");
    assertThat(result.at("/swaps/0/downloaded_share").asDouble()).isPositive();
    assertThat(directory.resolve("output/result.md"))
        .content()
        .contains("| echo, 2 s |", "A client in its own JVM started", "| server-a-0 | 127.0.0.1 |");
  }

  private void runAction(String... action) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<?> exit :
          executor.invokeAll(HOSTS.stream().map(host -> createAction(host, action)).toList())) {
        exit.get();
      }
    }
  }

  private Callable<Object> createAction(String host, String... action) {
    Stream<Object> prefix =
        Stream.of(
            directory.resolve("run/run-scenario"),
            "host",
            host,
            directory.resolve(host),
            directory.resolve("output"));
    return () ->
        Commands.runProgram(Stream.concat(prefix, Stream.of(action)).toArray()).assertSuccess();
  }
}

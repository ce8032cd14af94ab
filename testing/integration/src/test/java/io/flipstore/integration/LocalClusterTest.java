package io.flipstore.integration;

import static io.flipstore.integration.support.Commands.runFlipstore;
import static io.flipstore.integration.support.Commands.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.localcluster.ClusterDescription;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.PortReservation;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives the default local cluster through the command line, in a path with spaces. */
class LocalClusterTest {
  @TempDir static Path temporaryDirectory;

  private static PortReservation ports;
  private static Path directory;
  private static Path configFile;

  @BeforeAll
  static void startCluster() throws Exception {
    ports = PortReservation.reservePorts(100);
    directory = temporaryDirectory.resolve("my cluster");
    configFile = directory.resolve("client.yaml");
    runFlipstore("local", "start", "--dir", directory, "--base-port", ports.getFirstPort())
        .assertSuccess();
    Path input =
        Files.writeString(temporaryDirectory.resolve("users.csv"), "key,value\n@ada,1815\n");
    runFlipstore("push", "users", input, "--wait", "--config", configFile).assertSuccess();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    runFlipstore("local", "stop", "--dir", directory).assertSuccess();
    ports.close();
  }

  @Test
  void readsBackEveryRowOfWorldCities() throws Exception {
    Path input = TestPaths.requireSample("tables/world-cities.csv");
    runFlipstore("push", "cities", input, "--key", "geonameid", "--wait", "--config", configFile)
        .assertSuccess();

    List<NamedCsvRecord> rows;
    try (CsvReader<NamedCsvRecord> reader = CsvReader.builder().ofNamedCsvRecord(input)) {
      rows = reader.stream().toList();
    }
    assertThat(rows).hasSizeGreaterThan(20_000);
    try (FlipstoreClient client =
        FlipstoreClient.builder()
            .configFile(configFile)
            .zone("b")
            .timeout(Duration.ofSeconds(30))
            .build()) {
      for (List<NamedCsvRecord> batch : rows.stream().gather(Gatherers.windowFixed(500)).toList()) {
        List<LookupResult> results =
            client.getAll("cities", batch.stream().map(row -> row.getField("geonameid")).toList());
        for (int index = 0; index < batch.size(); index++) {
          ObjectNode expected = Json.MAPPER.valueToTree(batch.get(index).getFieldsAsMap());
          expected.remove("geonameid");
          assertThat(Json.MAPPER.readTree(results.get(index).value())).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void explainsALookup() throws Exception {
    JsonNode document =
        runFlipstore("get", "users", "x", "--explain", "--json", "--config", configFile)
            .assertSuccess()
            .parseJson();
    assertThat(document.required("results")).hasSize(1);
    JsonNode explanation = document.required("explanation");
    assertThat(explanation.required("attempts").findValuesAsText("outcome"))
        .containsOnlyOnce("answered");
    assertThat(explanation.required("attempts").findValuesAsText("server_id"))
        .allMatch(id -> id.startsWith("server-"));
    assertThat(
            explanation.required("queue_micros").asLong()
                + explanation.required("disk_micros").asLong())
        .isLessThan(explanation.required("total_micros").asLong());
  }

  @Test
  void describesNodesInClusterJson() throws Exception {
    JsonNode description = Json.MAPPER.readTree(directory.resolve("cluster.json").toFile());
    JsonNode firstNode = description.at("/nodes/0");

    assertThat(firstNode.get("id").asText()).isEqualTo("server-a-0");
    assertThat(description.get("bootstrap").asText())
        .startsWith(firstNode.get("address").asText() + ",");
    assertThat(Path.of(firstNode.get("data_directory").asText())).isDirectory();
    assertThat(description.findValuesAsText("role"))
        .hasSize(19)
        .containsOnly("server", "coordinator", "gateway", "blob-service");
    assertThat(description.findValuesAsText("resp_address")).hasSize(3);
    assertThat(readPids()).allMatch(LocalClusterTest::isRunning);
  }

  @Test
  void restartsKilledNode() throws Exception {
    long oldPid = readPids().getFirst();
    ProcessHandle.of(oldPid).orElseThrow().destroyForcibly();

    runFlipstore("local", "restart", "server-a-0", "--dir", directory).assertSuccess();

    assertThat(readPids()).doesNotContain(oldPid).allMatch(LocalClusterTest::isRunning);
    assertUsersAreServed();
  }

  @Test
  void keepsDataAcrossStopAndStart() throws Exception {
    List<Long> oldPids = readPids();
    runFlipstore("local", "stop", "--dir", directory).assertSuccess();
    assertThat(oldPids).noneMatch(LocalClusterTest::isRunning);

    runFlipstore("local", "start", "--dir", directory).assertSuccess();
    assertUsersAreServed();
  }

  @Test
  void secondStartKeepsRunningProcesses() throws Exception {
    List<Long> pids = readPids();

    runFlipstore("local", "start", "--dir", directory).assertSuccess();
    CommandResult conflict = runFlipstore("local", "start", "--dir", directory, "--tls");

    assertThat(conflict.assertExitCode(1).stderr()).contains("running with other options");
    assertThat(readPids()).isEqualTo(pids).allMatch(LocalClusterTest::isRunning);
  }

  @Test
  void reportsBusyPort() throws Exception {
    try (PortReservation otherPorts = PortReservation.reservePorts(100);
        ServerSocket socket =
            new ServerSocket(otherPorts.getFirstPort() + 13, 1, InetAddress.getLoopbackAddress())) {
      CommandResult result =
          runFlipstore(
              "local",
              "start",
              "--dir",
              temporaryDirectory.resolve("other"),
              "--base-port",
              otherPorts.getFirstPort());

      assertThat(result.assertExitCode(1).stderr())
          .contains("Port " + socket.getLocalPort(), "--base-port");
    }
  }

  @Test
  void classpathRunsClientProgram() throws Exception {
    Path source =
        Files.writeString(
            temporaryDirectory.resolve("Lookup.java"),
            """
            class Lookup {
              public static void main(String[] arguments) {
                try (var client = io.flipstore.client.FlipstoreClient.builder()
                    .configFile(java.nio.file.Path.of(arguments[0]))
                    .timeout(java.time.Duration.ofSeconds(30)).build()) {
                  System.out.print(new String(client.get("users", "@ada").value()));
                }
              }
            }
            """);
    String classPath = runFlipstore("classpath").assertSuccess().stdout().strip();
    Path java = Path.of(System.getProperty("java.home"), "bin/java");

    assertThat(classPath).doesNotContain("jackson", "zookeeper");
    assertThat(runProgram(java, "-cp", classPath, source, configFile).assertSuccess().stdout())
        .isEqualTo("1815");
  }

  @Test
  void doctorReportsBadSettingAndBucketAccess() throws Exception {
    assertThat(runFlipstore("doctor", "--config", configFile).assertSuccess().stdout())
        .containsPattern("ok +bucket")
        .containsPattern("ok +udp +Datagrams are answered")
        .contains("is leader", "io_uring", "direct_io");
    assertThat(
            runFlipstore("doctor", "--config", configFile, "--set", "blob_store.secret_key=wrong")
                .assertExitCode(1)
                .stdout())
        .containsPattern("error +bucket");
    assertThat(
            runFlipstore("doctor", "--config", configFile, "--set", "server.transfer_rat=1MB")
                .assertExitCode(1)
                .stdout())
        .containsPattern("error +configuration +Invalid setting server.transfer_rat");
  }

  @Test
  void doctorReportsServerWithoutIoUring() throws Exception {
    ProcessBuilder restart =
        Commands.prepareFlipstore("local", "restart", "server-a-1", "--dir", directory);
    restart.environment().put("FLIPSTORE_JAVA_OPTIONS", "-Dio.netty.transport.noNative=true");
    new RunningCommand(restart).waitForResult().assertSuccess();

    assertThat(runFlipstore("doctor", "--config", configFile).assertSuccess().stdout())
        .containsPattern("warning +servers .*server-a-1.*io_uring");
  }

  private static void assertUsersAreServed() throws Exception {
    ObjectNode answer =
        (ObjectNode)
            runFlipstore("get", "users", "@ada", "x", "--json", "--config", configFile)
                .assertSuccess()
                .parseJson();
    assertThat(answer.remove("build_id").asText()).matches("[0-9a-f]{16}");
    assertThat(answer)
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"table": "users", "version": 1,
                 "results": [{"key": "@ada", "value": "1815"}, {"key": "x", "value": null}]}
                """));
  }

  private static List<Long> readPids() throws Exception {
    return LocalCluster.open(directory).readDescription().nodes().stream()
        .map(ClusterDescription.Node::pid)
        .toList();
  }

  private static boolean isRunning(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent();
  }
}

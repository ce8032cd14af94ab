package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.localcluster.Installation;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.PortReservation;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/guide/deploy.md from the unpacked tarball, with every host on loopback. */
@DisabledIfSystemProperty(named = "skipTarball", matches = "true")
class TarballDeploymentTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String NODE_CONFIG = "secrets/nodes/127.0.0.1/node.yaml";

  private static final String PUBLISHER_CONFIG = "secrets/publishers/nightly/publisher.yaml";

  private final List<RunningCommand> services = new ArrayList<>();
  @TempDir Path directory;
  private Installation installation;
  private PortReservation ports;

  @BeforeEach
  void unpackTarball() throws Exception {
    ports = PortReservation.reservePorts(100);
    installation = new Installation(Files.createDirectory(directory.resolve("opt flipstore")));
    Commands.unpackTarball(installation.home());
  }

  @AfterEach
  void stopServices() throws Exception {
    for (RunningCommand service : services) {
      service.close();
      System.err.println(service.waitForResult());
    }
    ports.close();
  }

  @Test
  void containsSparkJar() throws IOException {
    assertThat(
            Files.mismatch(
                installation.home().resolve("lib/spark/flipstore-spark.jar"),
                TestPaths.PROJECT_DIRECTORY.resolve("ingest/spark/target/flipstore-spark.jar")))
        .isEqualTo(-1);
  }

  @Test
  void swapsTableOnClusterCreatedByInit() throws Exception {
    runCommand(
        "init --dir secrets --blob-service %s --coordinators %s --servers %s,%s",
        getAddress(0), getAddress(2), getAddress(10), getAddress(12));
    runCommand("add-client pixel --tables %s --dir secrets", "table");
    runCommand("add-client nightly --publisher --tables %s --dir secrets", "table");
    startService(
        "blob-service --config %s --data-dir blobs --listen %s", NODE_CONFIG, getAddress(0));
    startService("coordinator --config %s --data-dir state --id coordinator-0", NODE_CONFIG);
    for (int offset : List.of(10, 12)) {
      startService(
          "server --config %s --data-dir data-%d --id server-%d --zone eu-1 --listen %s",
          NODE_CONFIG, offset, offset, getAddress(offset));
    }
    ServiceClient tlsClient = new ServiceClient(Configuration.load(directory.resolve(NODE_CONFIG)));
    List.of(11, 13)
        .forEach(offset ->
            waitForResponse(tlsClient, offset, "/health/ready", "{\"status\":\"ready\"}"));
    startService(
        "gateway --config secrets/clients/pixel/client.yaml --data-dir floors --id sidecar --zone eu-1 --listen %s",
        getAddress(20));

    for (String value : List.of("first", "second")) {
      Files.writeString(directory.resolve("input.csv"), "key,value\nk," + value + "\n");
      runCommand("push table input.csv --wait --config %s", PUBLISHER_CONFIG);

      CommandResult lookup =
          runCommand("get table k --json --config %s", "secrets/client/client.yaml");
      assertThat(lookup.parseJson().at("/results/0/value").asText()).isEqualTo(value);
      waitForResponse(
          new ServiceClient(Configuration.createEmpty()), 20, "/v1/tables/table/keys/k", value);
    }
    assertBundlesAreLimitedToTheirTables();
  }

  private void assertBundlesAreLimitedToTheirTables() throws Exception {
    for (String command : List.of("push other input.csv", "freeze table")) {
      assertThat(
              startCommand("%s --config %s", command, PUBLISHER_CONFIG).waitForResult().toString())
          .contains("nightly", "right");
    }
    runCommand("push other input.csv --wait --config %s", "secrets/admin.yaml");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThatThrownBy(() ->
                    new ServiceClient(Configuration.createEmpty())
                        .sendRequest(
                            "GET", getAddress(20), "/v1/tables/other/keys/k", null, TIMEOUT))
                .hasFieldOrPropertyWithValue("code", "gateway_access_denied"));
    assertThat(
            startCommand(
                    "gateway --config secrets/client/client.yaml --data-dir unused --id unused --listen %s",
                    getAddress(22))
                .waitForResult()
                .toString())
        .contains("add-client");
  }

  private void waitForResponse(
      ServiceClient client, int portOffset, String path, String expectedBody) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(client.sendRequest("GET", getAddress(portOffset), path, null, TIMEOUT))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(expectedBody));
  }

  private String getAddress(int portOffset) {
    return "127.0.0.1:" + (ports.getFirstPort() + portOffset);
  }

  private void startService(String format, Object... values) throws IOException {
    services.add(startCommand(format, values));
  }

  private CommandResult runCommand(String format, Object... values) throws Exception {
    return startCommand(format, values).waitForResult().assertSuccess();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private RunningCommand startCommand(String format, Object... values) throws IOException {
    List<String> arguments = List.of(format.formatted(values).split(" "));
    return new RunningCommand(
        installation.createProcessBuilder(arguments).directory(directory.toFile()));
  }
}

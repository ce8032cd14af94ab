package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.TestCluster;
import io.flipstore.runtime.LoopbackPorts;
import io.flipstore.runtime.PortReservation;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts each process while one of its ports is in use. */
class ListenFailureTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "server --zone a, 0",
    "server --zone a, 1",
    "gateway, 0",
    "gateway, 1",
    "blob-service, 0",
    "blob-service, 1"
  })
  void namesAddressAndListenOption(String command, int portOffset) throws Exception {
    try (PortReservation ports = PortReservation.reservePorts(2)) {
      int firstPort = ports.getFirstPort();
      assertListenFailure(
          command + " --listen " + LoopbackPorts.HOST + ":" + firstPort,
          firstPort + portOffset,
          "set by --listen");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void coordinatorNamesAddressAndSetting(int portOffset) throws Exception {
    try (PortReservation ports = PortReservation.reservePorts(4)) {
      int firstPort = ports.getFirstPort();
      Path configFile =
          Files.writeString(
              directory.resolve("node.yaml"),
              """
              cluster_id: listen-failure
              coordinators: [{id: blocked, address: "%1$s:%2$d"}]
              blob_store: {bucket: unused, region: us-east-1, endpoints: ["http://%1$s:%2$d"], access_key: a, secret_key: b}
              """
                  .formatted(LoopbackPorts.HOST, firstPort));
      assertListenFailure(
          "coordinator --config " + configFile,
          firstPort + portOffset,
          "set by the entry of blocked in the coordinators setting");
    }
  }

  private void assertListenFailure(String command, int busyPort, String expectedSetting)
      throws Exception {
    Object[] arguments =
        (command + " --id blocked --data-dir " + directory.resolve("data")).split(" ", -1);
    try (var _ = new ServerSocket(busyPort, 0, InetAddress.ofLiteral(LoopbackPorts.HOST))) {
      assertThat(CLUSTER.runCommand(arguments).assertExitCode(1).stderr())
          .containsPattern(
              "error: Cannot listen on (127.0.0.1|localhost):" + busyPort + ": .*in use")
          .contains(expectedSetting);
    }
  }
}

package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.PortReservation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs coordinators under TLS as a StatefulSet does: a name resolves only while its process exists.
 */
class OrchestratedStartTest {
  private static final int PORTS_PER_COORDINATOR = 4;

  private final Map<Integer, RunningCommand> coordinators = new HashMap<>();
  private final Map<Integer, String> addresses = new HashMap<>();

  @TempDir Path directory;
  private PortReservation ports;

  @AfterEach
  void stopCoordinators() throws Exception {
    for (RunningCommand coordinator : coordinators.values()) {
      coordinator.close();
      System.err.println(coordinator.waitForResult());
    }
    ports.close();
  }

  @Test
  void coordinatorsStartInOrderChangeAddressAndRenewCertificates() throws Exception {
    ports = PortReservation.reservePorts(4 * PORTS_PER_COORDINATOR);
    String blobAddress = "127.0.0.1:" + getPort(3);
    String members =
        "c0.test:%d,c1.test:%d,c2.test:%d".formatted(getPort(0), getPort(1), getPort(2));
    Commands.runFlipstore(
            "init",
            "--dir",
            directory.resolve("secrets"),
            "--coordinators",
            members,
            "--blob-service",
            blobAddress,
            "--servers",
            "127.0.0.1:" + (getPort(3) + 2))
        .assertSuccess();
    try (var _ = startService("blob-service", "127.0.0.1", "--listen", blobAddress)) {
      for (int index = 0; index < 3; index++) {
        startCoordinator(index, "127.0.0.1");
      }

      stopCoordinator(2);
      startCoordinator(2, "127.0.0.2");
      Certificate previous = readCertificate(getPort(1));
      Commands.runFlipstore("add-host", "c1.test", "--dir", directory.resolve("secrets"))
          .assertSuccess();
      for (int portOffset : List.of(1, 3)) {
        prepareWait()
            .ignoreExceptions()
            .untilAsserted(
                () -> assertThat(readCertificate(getPort(1) + portOffset)).isNotEqualTo(previous));
      }
      stopCoordinator(0);

      prepareWait()
          .until(() ->
              startCommand("status", "--config", directory.resolve("secrets/admin.yaml"))
                      .waitForResult()
                      .exitCode()
                  == 0);
    }
  }

  private void startCoordinator(int index, String address) throws IOException {
    addresses.put(index, address + " c" + index + ".test");
    Files.write(directory.resolve("hosts"), addresses.values());
    coordinators.put(
        index, startService("coordinator", "c" + index + ".test", "--id", "coordinator-" + index));
    prepareWait()
        .ignoreExceptions()
        .untilAsserted(() -> {
          try (SSLSocket socket = openSocket(address, getPort(index))) {
            socket
                .getOutputStream()
                .write("GET /health/ready HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().readNBytes(12))
                .asString(StandardCharsets.US_ASCII)
                .endsWith("200");
          }
        });
  }

  private void stopCoordinator(int index) throws Exception {
    coordinators.get(index).close();
    coordinators.remove(index).waitForResult();
  }

  private Certificate readCertificate(int port) throws IOException {
    try (SSLSocket socket = openSocket("127.0.0.1", port)) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private SSLSocket openSocket(String address, int port) throws IOException {
    var context =
        Configuration.load(getConfigFile("c0.test")).findTls().orElseThrow().createSslContext();
    SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(address, port);
    socket.setSoTimeout(10_000);
    return socket;
  }

  private RunningCommand startService(String command, String host, String option, String value)
      throws IOException {
    return startCommand(
        command,
        "--config",
        getConfigFile(host),
        "--data-dir",
        directory.resolve(host),
        option,
        value);
  }

  private RunningCommand startCommand(Object... arguments) throws IOException {
    ProcessBuilder builder = Commands.prepareFlipstore(arguments);
    builder
        .environment()
        .put("FLIPSTORE_JAVA_OPTIONS", "-Djdk.net.hosts.file=hosts -XX:TieredStopAtLevel=1");
    return new RunningCommand(builder.directory(directory.toFile()));
  }

  private Path getConfigFile(String host) {
    return directory.resolve("secrets/nodes/" + host + "/node.yaml");
  }

  private int getPort(int index) {
    return ports.getFirstPort() + PORTS_PER_COORDINATOR * index;
  }
}

package io.flipstore.integration.server;

import static io.flipstore.integration.server.LoadedCluster.BLOB_SERVICE;
import static io.flipstore.integration.server.LoadedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.runtime.PortReservation;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ServerMembershipTest extends MaskedFaultFixture {
  @Test
  void lostServerIsRepairedAndEmptyDiskIsFilledFromPeersWhileBlobServiceIsDown() throws Exception {
    cluster.nodes.killNode(BLOB_SERVICE);
    cluster.nodes.killNode(SERVER);
    cluster.waitForHealth(SERVER, ServerHealth.LOST);
    cluster.waitForAllCopies();

    PathUtils.deleteDirectory(cluster.nodes.getDataDirectory(SERVER));
    cluster.nodes.launchNode(SERVER);

    waitUntil(() -> assertThat(cluster.readMetric(SERVER, "disk_reads_total")).isPositive());
    assertThat(cluster.readMetric(SERVER, "peer_downloaded_bytes_total")).isPositive();
  }

  @Test
  void secondProcessWithTheSameIdIsRejected(@TempDir Path dataDirectory) throws Exception {
    Path logFile = dataDirectory.resolve("log");
    try (PortReservation ports = PortReservation.reservePorts(2);
        var _ =
            new RunningCommand(
                Commands.prepareFlipstore(
                        "server",
                        "--id=" + SERVER,
                        "--zone=a",
                        "--data-dir=" + dataDirectory,
                        "--config=" + cluster.nodes.getDirectory().resolve("node.yaml"),
                        "--listen=127.0.0.1:" + ports.getFirstPort())
                    .redirectError(logFile.toFile()))) {
      waitUntil(() -> assertThat(logFile).content().contains("reject this server"));

      assertThat(cluster.coordinator.getServerStatus(SERVER).lookupAddress())
          .isEqualTo(cluster.nodes.getNode(SERVER).getAddress());
      assertThat(dataDirectory.resolve("tables")).isEmptyDirectory();
    }
  }

  @Test
  void rollingRestartFailsNoLookup() throws Exception {
    for (String id : cluster.getServerIds()) {
      cluster.nodes.restartNode(id);
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void newServerTakesItsShareWithoutPublish() throws Exception {
    long downloadedBytes = cluster.sumMetric("downloaded_bytes_total");

    String id = cluster.nodes.addServer("a").id();

    waitUntil(() -> assertThat(cluster.listPartitionFiles(id)).hasSizeBetween(3, 4));
    waitUntil(() -> assertThat(cluster.readMetric(id, "disk_reads_total")).isPositive());
    waitUntil(() ->
        assertThat(
                cluster.sumMetric("downloaded_bytes_total")
                    - cluster.readMetric(id, "downloaded_bytes_total"))
            .isEqualTo(downloadedBytes));
  }
}

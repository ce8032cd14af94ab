package io.flipstore.integration.server;

import static io.flipstore.integration.server.LoadedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.integration.server.FaultyProxy.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;

class ServerFaultTest extends MaskedFaultFixture {
  @Test
  void swapCompletesWithoutPausedServer() throws Exception {
    driver.buildGeneration(2);
    cluster.nodes.pauseNode(SERVER);
    try {
      driver.pushGeneration(2);
    } finally {
      cluster.nodes.resumeNode(SERVER);
    }
  }

  @Test
  void swapCompletesWhenServerIsKilledDuringItsDownload() throws Exception {
    long downloadedBytes = cluster.readMetric(SERVER, "downloaded_bytes_total");
    cluster.setBlobFault(Fault.TRICKLE);
    List<PublishResult> publishes = driver.publishGeneration(2);
    waitUntil(() ->
        assertThat(cluster.readMetric(SERVER, "downloaded_bytes_total"))
            .isGreaterThan(downloadedBytes + 100_000));

    cluster.nodes.killNode(SERVER);
    cluster.setBlobFault(Fault.NONE);

    assertThat(driver.awaitSwaps(publishes).getFirst().outcome()).isEqualTo(SwapOutcome.LIVE);
  }

  @Test
  void serverWithOldDiskCatchesUp() throws Exception {
    Path dataDirectory = cluster.nodes.getDataDirectory(SERVER);
    Path oldDisk = dataDirectory.resolveSibling("old-disk");
    cluster.nodes.killNode(SERVER);
    Files.move(dataDirectory, oldDisk);
    cluster.nodes.restartNode(SERVER);
    driver.pushGeneration(2);
    cluster.waitForAllCopies();

    cluster.nodes.killNode(SERVER);
    PathUtils.deleteDirectory(dataDirectory);
    Files.move(oldDisk, dataDirectory);
    cluster.nodes.restartNode(SERVER);

    waitUntil(() -> assertThat(cluster.readMetric(SERVER, "disk_reads_total")).isPositive());
  }

  @Test
  void fileDamagedOnDiskIsReplaced() throws IOException {
    Path file = cluster.listPartitionFiles(SERVER).getFirst();
    byte[] content = Files.readAllBytes(file);

    Files.write(file, new byte[content.length], StandardOpenOption.WRITE);

    waitUntil(() -> assertThat(Arrays.mismatch(Files.readAllBytes(file), content)).isEqualTo(-1));
  }
}

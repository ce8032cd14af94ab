package io.flipstore.integration.server;

import static io.flipstore.integration.server.LoadedCluster.BLOB_SERVICE;
import static io.flipstore.integration.server.LoadedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.bench.BenchDriver;
import io.flipstore.control.status.PublishResult;
import io.flipstore.control.status.ServerHealth;
import io.flipstore.control.status.ServerStatus;
import io.flipstore.control.status.SwapOutcome;
import io.flipstore.integration.server.FaultyProxy.Fault;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.local.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of single servers and of downloads. No lookup may fail or get a wrong answer. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ParameterizedClass(name = "{0} groups per zone")
@ValueSource(ints = {2, 1})
class ServerFaultTest {
  private static final String SERVER = "server-a-0";

  private static LoadedCluster cluster;

  @Parameter int groupsPerZone;
  private BenchDriver driver;

  @BeforeParameterizedClassInvocation
  static void startCluster(int groupsPerZone) throws Exception {
    cluster =
        new LoadedCluster(
            groupsPerZone,
            "server.progress_timeout=1s",
            "swap.repair_grace_period=3s",
            "swap.straggler_timeout=2s",
            "swap.turn_duration=3s");
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void startLoad() throws IOException {
    driver = cluster.startTable();
  }

  @AfterEach
  void checkLoad() throws Exception {
    cluster.setBlobFault(Fault.NONE);
    cluster.nodes.startAllNodes();
    cluster.getServerIds().forEach(id -> cluster.waitForHealth(id, ServerHealth.SERVING));
    cluster.waitForAllCopies();
    cluster.finishTableWithoutErrors();
  }

  @ParameterizedTest
  @CsvSource({"STALL,no progress", "TRICKLE,expected at least", "CORRUPT,checksum is"})
  void badDownloadShowsInStatusAndIsRetried(Fault fault, String expectedProblem)
      throws IOException {
    cluster.setBlobFault(fault);
    List<PublishResult> publishes = driver.publishGeneration(2);

    waitUntil(() ->
        assertThat(cluster.coordinator.getStatus().servers())
            .flatMap(ServerStatus::problems)
            .anyMatch(problem -> problem.contains(expectedProblem)));
    cluster.setBlobFault(Fault.NONE);

    assertThat(driver.awaitSwaps(publishes).getFirst().outcome()).isEqualTo(SwapOutcome.LIVE);
  }

  @Test
  void swapCompletesAlthoughEveryResponseIsTruncated() throws IOException {
    long failureCount = cluster.sumMetric("download_failures_total");
    cluster.setBlobFault(Fault.TRUNCATE);

    driver.pushGeneration(2);

    assertThat(cluster.sumMetric("download_failures_total")).isGreaterThan(failureCount);
  }

  @Test
  void swapCompletesWithoutStuckServer() throws Exception {
    cluster.nodes.restartNode(SERVER, "server.progress_timeout=1h");
    cluster.getBlobProxy(SERVER).setFault(Fault.STALL);

    driver.pushGeneration(2);

    String buildId = driver.buildGeneration(2).getFirst().buildId();
    cluster.waitForAllCopies();
    assertThat(cluster.listPartitionFiles(SERVER))
        .noneMatch(path -> path.toString().contains(buildId));
    cluster.waitForHealth(SERVER, ServerHealth.SERVING);
    cluster.nodes.stopNode(SERVER);
  }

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
  void lostServerIsRepairedAndEmptyDiskIsFilledFromPeersWhileBlobServiceIsDown() throws Exception {
    cluster.nodes.killNode(BLOB_SERVICE);
    cluster.nodes.killNode(SERVER);
    cluster.waitForHealth(SERVER, ServerHealth.LOST);
    cluster.waitForAllCopies();

    TestPaths.deleteRecursively(cluster.nodes.getDataDirectory(SERVER));
    cluster.nodes.launchNode(SERVER);

    waitUntil(() -> assertThat(cluster.readMetric(SERVER, "disk_reads_total")).isPositive());
    assertThat(cluster.readMetric(SERVER, "peer_downloaded_bytes_total")).isPositive();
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
    TestPaths.deleteRecursively(dataDirectory);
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

    cluster.waitForAnswers();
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

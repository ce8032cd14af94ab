package io.flipstore.integration.server;

import static io.flipstore.integration.server.LoadedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.integration.server.FaultyProxy.Fault;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadDownloadTest extends MaskedFaultFixture {
  @ParameterizedTest
  @CsvSource({"STALL,no progress", "TRICKLE,expected at least", "CORRUPT,checksum of the file is"})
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
  void swapCompletesWithoutStalledServer() throws Exception {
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
}

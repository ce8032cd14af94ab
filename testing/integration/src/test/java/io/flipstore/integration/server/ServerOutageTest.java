package io.flipstore.integration.server;

import static io.flipstore.integration.server.LoadedCluster.BLOB_SERVICE;
import static io.flipstore.integration.server.LoadedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.UnavailableException;
import io.flipstore.integration.server.FaultyProxy.Fault;
import io.flipstore.load.BenchDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Outages that outlast the swap deadline or leave no replica. A lookup may fail, but no answer may
 * be wrong.
 */
@ParameterizedClass(name = "{0} groups per zone")
@ValueSource(ints = {2, 1})
class ServerOutageTest {
  private static LoadedCluster cluster;

  @Parameter int groupsPerZone;
  private BenchDriver driver;

  @BeforeParameterizedClassInvocation
  static void startCluster(int groupsPerZone) throws Exception {
    cluster = new LoadedCluster(groupsPerZone, "swap.deadline=15s");
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void startLoad() throws Exception {
    cluster.setBlobFault(Fault.NONE);
    cluster.nodes.startAllNodes();
    driver = cluster.startTable();
  }

  @Test
  void blobServiceOutageDuringSwapCausesAutomaticRollback() throws Exception {
    long downloadedBytes = cluster.sumMetric("downloaded_bytes_total");
    cluster.setBlobFault(Fault.STALL);
    List<PublishResult> publishes = driver.publishGeneration(2);
    waitUntil(() ->
        assertThat(cluster.sumMetric("downloaded_bytes_total"))
            .isGreaterThan(downloadedBytes + 100_000));

    cluster.nodes.killNode(BLOB_SERVICE);

    assertThat(driver.awaitSwaps(publishes).getFirst().outcome())
        .isEqualTo(SwapOutcome.ROLLED_BACK);
    waitUntil(() ->
        assertThat(cluster.coordinator.getVersionStatus(cluster.getTable(), 3))
            .extracting(VersionStatus::kind, VersionStatus::outcome)
            .containsExactly(VersionKind.AUTOMATIC_ROLLBACK, SwapOutcome.LIVE));
    cluster.waitForAnswers();
    // The cleanup drops the table, and a drop is final only once the bucket records it.
    cluster.nodes.restartNode(BLOB_SERVICE);
    cluster.finishTableWithoutErrors();
  }

  @Test
  void leasesExpireWithoutCoordinatorsAndOperatorOverridesThem() throws Exception {
    try (FlipstoreClient client = cluster.testCluster.prepareClient("a").build()) {
      cluster.nodes.killNode("coordinator-0");
      assertThat(client.get(cluster.getTable(), "key").version()).isEqualTo(1);
      for (String id : cluster.getServerIds()) {
        waitUntil(() ->
            assertThat(
                    cluster.testCluster.fetchMetric(id, "flipstore_server_lease_remaining_seconds"))
                .isZero());
      }
      assertThatThrownBy(() -> client.get(cluster.getTable(), "key"))
          .isInstanceOf(UnavailableException.class);

      cluster
          .testCluster
          .runCommand("override-leases", "--duration", "1h", "--reason", "incident 42")
          .assertSuccess();

      assertThat(client.get(cluster.getTable(), "key").version()).isEqualTo(1);
    }
    try (FlipstoreClient newClient = cluster.testCluster.prepareClient("a").build()) {
      assertThat(newClient.get(cluster.getTable(), "key").version()).isEqualTo(1);
    }
    assertThat(cluster.nodes.getLogFile("server-a-0"))
        .content()
        .contains("Lease override set to 1h", "incident 42");

    cluster.nodes.restartNode("coordinator-0");
    waitUntil(() -> assertThat(cluster.sumMetric("lease_override_remaining_seconds")).isZero());
    cluster.waitForAnswers();
    cluster.finishTable();
  }

  @Test
  void lookupWithNoReplicaLeftFailsAndRestartedServersKeepTheirFiles() throws Exception {
    List<String> killedIds = cluster.getServerIds().subList(1, 4);
    try (FlipstoreClient client = cluster.testCluster.prepareClient("a").build()) {
      List<byte[]> keys =
          IntStream.range(0, 200)
              .mapToObj(cluster.getDataset().getTables().getFirst()::getKey)
              .toList();
      // A server that fails half a server_timeout before the others is repaired as a single crash.
      cluster.nodes.killNodes(killedIds);

      assertThatThrownBy(() -> client.getAll(cluster.getTable(), keys))
          .isInstanceOf(UnavailableException.class);
      cluster.waitForAnswers();

      cluster.nodes.startAllNodes();
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreException(UnavailableException.class)
          .until(() -> client.getAll(cluster.getTable(), keys).size() == keys.size());
    }
    for (String id : killedIds) {
      assertThat(cluster.readMetric(id, "downloaded_bytes_total")).isZero();
    }
    assertThat(cluster.finishTable().errorCount()).isPositive();
  }
}

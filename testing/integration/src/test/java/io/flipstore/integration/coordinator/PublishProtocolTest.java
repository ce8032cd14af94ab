package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.BLOB_SERVICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.PublishRecord;
import io.flipstore.protocol.BuildId;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PublishProtocolTest extends LoadedCoordinatorTestBase {
  @Test
  void concurrentAndRepeatedPublishesGetOneNumberPerRequest() throws Exception {
    List<PublishRequest> requests = List.of(createRequest(2), createRequest(3), createRequest(4));
    // The builds arrive in any order, and an older build replaces a newer one only if it is forced.
    requests =
        requests.stream()
            .map(request ->
                new PublishRequest(
                    request.table(), request.buildId(), true, request.idempotencyKey(), null))
            .toList();

    Map<BuildId, Set<Long>> versionsByBuild =
        requests.stream()
            .flatMap(request -> Stream.of(request, request, request))
            .gather(Gatherers.mapConcurrent(9, request -> createWaiter().publish(request)))
            .collect(
                Collectors.groupingBy(
                    PublishResult::buildId,
                    Collectors.mapping(PublishResult::version, Collectors.toSet())));

    assertThat(versionsByBuild.values())
        .containsExactlyInAnyOrder(Set.of(2L), Set.of(3L), Set.of(4L));
    assertThat(waitForOutcome(4)).isEqualTo(SwapOutcome.LIVE);
  }

  @Test
  void newerPublishSupersedesOneThatIsDownloading() throws Exception {
    cluster.network.blockLink(ProxyNetwork.SERVERS, BLOB_SERVICE);
    driver.publishGeneration(2);
    CommandResult pending = runWait("2", "--timeout", "300ms");
    assertThat(pending.parseJson().get("outcome").asText()).isEqualTo("pending");
    assertThat(pending.stderr()).contains("zone a 0%", "phase: download", "deadline in", "server-");
    assertThat(cluster.testCluster.runCommand("status").stdout())
        .contains("version 2: zone a 0%", "phase: download");
    assertThat(
            cluster.testCluster.fetchMetric(
                cluster.waitForFullQuorum(), "flipstore_coordinator_deadline_slack_seconds"))
        .isNotNegative() // It is 0 once the swap counts as stalled.
        .isLessThan(1800);

    driver.publishGeneration(3);
    cluster.network.unblockAllLinks();

    assertThat(runWait("2").parseJson().get("outcome").asText()).isEqualTo("superseded");
    assertThat(waitForOutcome(3)).isEqualTo(SwapOutcome.LIVE);
  }

  @Test
  void statusListsAPublishWhoseBuildIsBeingChecked() throws Exception {
    PublishRequest request = createRequest(2);
    cluster.network.blockLink(cluster.waitForFullQuorum(), BLOB_SERVICE);

    assertThat(cluster.client.requestPublish(request).phase()).isEqualTo("checks");
    assertThat(cluster.testCluster.runCommand("status").stdout())
        .containsPattern(request.buildId() + " waits: .*phase: checks");

    cluster.network.unblockAllLinks();
    assertThat(createWaiter().publish(request).phase()).isNull();
    assertThat(cluster.client.getStatus().waitingPublishes()).isEmpty();
    assertThat(waitForOutcome(2)).isEqualTo(SwapOutcome.LIVE);
  }

  @Test
  void numberThatNamesAnotherBuildInTheBucketIsSkipped() throws Exception {
    String table = "conflict";
    Path input = cluster.testCluster.writeCsv(Map.of("key", "42"));
    try (BlobStore store = cluster.testCluster.openBlobStore()) {
      new BuildRepository(store)
          .createPublishRecord(
              new PublishRecord(table, 1, new BuildId(1), Instant.now(), Map.of()));
    }

    assertThat(cluster.testCluster.runCommand("push", table, input).assertExitCode(1).stderr())
        .contains("already has a publish record for version 1");
    assertThat(cluster.testCluster.pushTable(table, Map.of("key", "42"))).isEqualTo(2);
  }

  @Test
  void rollbackNeedsNoBlobStoreAndItsRecordFollows() throws Exception {
    driver.pushGeneration(2);
    PublishRequest request = createRequest(3);
    cluster.nodes.killNode(BLOB_SERVICE);

    assertThat(driver.rollBackTables().getFirst().version()).isEqualTo(3);
    assertThat(waitForOutcome(3)).isEqualTo(SwapOutcome.LIVE);
    PublishResult waiting =
        createWaiter()
            .pollUntil(
                () -> cluster.client.requestPublish(request),
                result -> String.valueOf(result.reason()).contains("being retried"));
    assertThat(waiting.state()).isEqualTo(PublishResult.State.WAITING);
    cluster.nodes.restartNode(BLOB_SERVICE);
    assertThat(createWaiter().publish(request).version()).isEqualTo(4);
    assertThat(waitForOutcome(4)).isEqualTo(SwapOutcome.LIVE);
  }

  @Test
  void everyCoordinatorAnswersStatus() {
    for (String id : CoordinatorCluster.COORDINATOR_IDS) {
      CoordinatorCluster.prepareWait()
          .ignoreException(AdminException.class)
          .untilAsserted(() ->
              assertThat(cluster.createClient(id).getStatus().tables())
                  .extracting(TableStatus::name)
                  .contains(cluster.getTable()));
    }
  }

  private CommandResult runWait(String... arguments) throws Exception {
    Object[] command =
        Stream.concat(Stream.of("wait", "--json", cluster.getTable()), Stream.of(arguments))
            .toArray();
    return cluster.testCluster.runCommand(command).assertExitCode(1);
  }
}

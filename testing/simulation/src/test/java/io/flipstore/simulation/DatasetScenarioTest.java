package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.DatasetStatus;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.HistoryGaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatasetScenarioTest extends ScenarioFixture {
  private static final String DATASET = "identity";
  private static final String OTHER = "segments";

  @Test
  void liveTablesJoinWithoutDownloadOrFailedLookup() {
    IntStream.range(0, 3).forEach(_ -> swapTo(createSmallBuild()));
    cluster.waitForOutcome(OTHER, cluster.startSwap(OTHER, createSmallBuild()));
    long downloadedBytes = cluster.getDownloadedBytes();
    Map<String, SimulatedClient.VersionOrder> orders = new HashMap<>();
    List<SimulatedClient> clients =
        Stream.of(TABLE, OTHER)
            .map(table -> new SimulatedClient(cluster, checker, "c", table, orders))
            .toList();
    for (SimulatedClient client : clients) {
      client.expectsLocalAnswers = true;
      cluster.scheduler.scheduleRepeatedly(() -> 20, client::sendLookup);
    }

    assertThat(cluster.scheduler.runUntil(() -> createDataset().waitReason() == null, 5_000, 100))
        .isTrue();

    assertThat(createDataset().version()).isEqualTo(4);
    assertThat(cluster.servers)
        .flatMap(server -> server.routing.tables().values())
        .allMatch(table -> table.getDataset().equals(DATASET));
    assertThat(cluster.getDownloadedBytes()).isEqualTo(downloadedBytes);
    assertThat(clients).allMatch(client -> client.deliveredCount > 20);
  }

  @Test
  void unnamedTableKeepsItsBuildAndMovesNoBytes() {
    BuildDescription kept = createLargeBuild(1);
    startDataset(createSmallBuild(), kept);
    long downloadedBytes = cluster.getDownloadedBytes();

    swapTo(createSmallBuild());

    assertThat(getReconciler().getVersionStatus(OTHER, 2).buildId()).isEqualTo(kept.buildId());
    assertThat(getReconciler().getTableStatus(OTHER).activeVersions().values()).containsOnly(2L);
    assertThat(cluster.getDownloadedBytes() - downloadedBytes)
        .isLessThan(kept.partitionBytes().getFirst());
  }

  @Test
  void oneRefusedBuildRefusesThePublish() {
    startDataset(createSmallBuild(), createBuild(1, 0, "integer", 0));

    assertThat(publishBuilds(createSmallBuild(), createBuild(2, 0, "string", 0)).reason())
        .startsWith("table segments: the type");
    assertThat(getTableStatus().versions()).hasSize(1);
  }

  @Test
  void buildsThatFitOnlySeparatelyAreRefused() {
    startDataset(createLargeBuild(1), createLargeBuild(1));
    cluster.servers.forEach(
        server -> server.disk.capacityBytes = server.disk.getUsedBytes() * 7 / 4);
    cluster.scheduler.runFor(2_000);

    assertThat(publishBuilds(createLargeBuild(1), createLargeBuild(1)).reason())
        .contains("not enough disk space");
    swapTo(createLargeBuild(1));
  }

  @Test
  void oneCorruptBuildKeepsEveryTableFromFlipping() {
    VersionStatus first = startDataset(createSmallBuild(), createSmallBuild());

    publishBuilds(createSmallBuild(), createCorruptBuild());

    assertThat(assertOutcome(2, SwapOutcome.ROLLED_BACK).timings().activatedAtMillis()).isEmpty();
    assertThat(assertOutcome(3, SwapOutcome.LIVE).datasetBuilds())
        .hasSize(2)
        .isEqualTo(first.datasetBuilds());
  }

  @Test
  void publishOfOneTableDoesNotDiscardThePendingBuildOfAnother() {
    startDataset(createSmallBuild(), createSmallBuild());
    BuildDescription pending = createLargeBuild(5);
    cluster.startSwap(OTHER, pending);

    swapTo(createSmallBuild());

    assertThat(getReconciler().getVersionStatus(OTHER, 3).buildId()).isEqualTo(pending.buildId());
  }

  @Test
  void restoreCompletesAVersionFromOneOfItsRecords() {
    startDataset(createSmallBuild(), createSmallBuild());
    DatasetPublishRequest request = createRequest(createSmallBuild(), createSmallBuild());
    cluster.blobStore.maxRecordsPerRound = 1;
    cluster.requestPublish(request);
    cluster.scheduler.runFor(cluster.roundMillis);
    assertThat(cluster.blobStore.publishRecords.get(OTHER)).containsOnlyKeys(1L);

    cluster.restoreFromWitnesses();

    assertThat(
            assertOutcome(3 + HistoryGaps.RESTORE_SKIPPED_VERSION_COUNT, SwapOutcome.LIVE)
                .datasetBuilds())
        .isEqualTo(request.builds());
  }

  @Test
  void restoreDuringAJoinKeepsTheTablesInOneVersion() {
    swapTo(createSmallBuild());
    cluster.waitForOutcome(OTHER, cluster.startSwap(OTHER, createSmallBuild()));
    cluster.isolatedZones.add("c");
    createDataset();
    cluster.scheduler.runFor(15_000);
    assertThat(createDataset().waitReason()).contains("zone c is unreachable");

    cluster.restoreFromWitnesses();

    assertThat(getReconciler().getVersionStatus(TABLE, 2).datasetBuilds())
        .containsOnlyKeys(TABLE, OTHER);
  }

  @Test
  void droppedTableStaysDroppedWhenTheOthersRollBack() {
    BuildDescription first = createSmallBuild();
    startDataset(first, createSmallBuild());
    assertOutcome(
        publishBuilds(createSmallBuild(), createSmallBuild()).version(), SwapOutcome.LIVE);

    getReconciler().dropTable(OTHER);

    assertThat(rollBack(null).datasetBuilds()).isEqualTo(Map.of(TABLE, first.buildId()));
    assertThat(cluster.committedRouting.tables()).containsOnlyKeys(TABLE);
    assertOutcome(cluster.startSwap(OTHER, createSmallBuild()), SwapOutcome.LIVE);
    assertThatThrownBy(() -> rollBack(3L)).hasMessageContaining("has no build of table segments");
  }

  @ParameterizedTest
  @CsvSource({
    "other, cookies, belongs to dataset identity",
    "other, identity, is a dataset",
    "cookies, other, a table has that name",
    "identity, cookies, cannot leave"
  })
  void conflictingDefinitionIsRefused(String name, String table, String expectedReason) {
    createDataset();

    assertThatThrownBy(() ->
            getReconciler().createDataset(new DatasetDefinition(name, List.of("added", table))))
        .hasMessageContaining(expectedReason);
    assertThat(getReconciler().getStatus().tables()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"cookies", "identity"})
  void rollbackTargetIsNotTheEqualNumberOfADroppedTableThatJoinedLater(String name) {
    VersionStatus first = startDataset(createSmallBuild(), createSmallBuild());
    swapTo(createSmallBuild());
    cluster.waitForOutcome("added", cluster.startSwap("added", createSmallBuild()));
    DatasetDefinition definition = new DatasetDefinition(DATASET, List.of("added", TABLE, OTHER));
    cluster.scheduler.runUntil(
        () -> getReconciler().createDataset(definition).waitReason() == null, 5_000, 100);
    getReconciler().dropTable("added");

    long rollback = cluster.requestRollback(new RollbackRequest(name, 1L, "key")).version();

    assertThat(assertOutcome(rollback, SwapOutcome.LIVE).datasetBuilds())
        .isEqualTo(first.datasetBuilds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinOfADroppedTableWaitsForEveryZoneAlsoAfterALaterVersion(boolean isRollback) {
    getReconciler().createDataset(new DatasetDefinition(DATASET, List.of(TABLE)));
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    cluster.waitForOutcome(OTHER, cluster.startSwap(OTHER, createSmallBuild()));
    cluster.waitForOutcome(OTHER, cluster.startSwap(OTHER, createSmallBuild()));
    cluster.isolatedZones.add("b");
    cluster.scheduler.runFor(20_000);
    getReconciler().dropTable(OTHER);
    createDataset();
    cluster.scheduler.runFor(10_000);
    if (isRollback) {
      rollBack(1L);
    } else {
      waitUntilActive("c", cluster.startSwap(TABLE, createSmallBuild()));
    }
    cluster.scheduler.runFor(10_000);

    assertThat(createDataset().waitReason()).isNotNull();
    cluster.isolatedZones.clear();
    assertThat(cluster.scheduler.runUntil(() -> createDataset().waitReason() == null, 60_000, 100))
        .isTrue();
  }

  private DatasetStatus createDataset() {
    return getReconciler().createDataset(new DatasetDefinition(DATASET, List.of(TABLE, OTHER)));
  }

  private VersionStatus startDataset(BuildDescription first, BuildDescription second) {
    createDataset();
    return assertOutcome(publishBuilds(first, second).version(), SwapOutcome.LIVE);
  }

  private PublishResult publishBuilds(BuildDescription first, BuildDescription second) {
    return cluster.publishBuilds(createRequest(first, second));
  }

  private DatasetPublishRequest createRequest(BuildDescription first, BuildDescription second) {
    return new DatasetPublishRequest(
        DATASET,
        new TreeMap<>(Map.of(TABLE, first.buildId(), OTHER, second.buildId())),
        false,
        cluster.createIdempotencyKey(),
        null);
  }
}

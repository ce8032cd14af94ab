package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.state.VersionRecord;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A saved version goes live unless its files cannot arrive, and its outcome says what happened. */
class SavedVersionScenarioTest extends ScenarioFixture {
  private static final String OTHER = "segments";
  private static final long PARTITION_BYTES = 100_000_000;

  /** Each server of a group of two holds this much of one build. */
  private static final long SHARE_BYTES = 4 * PARTITION_BYTES;

  @Test
  void buildThatARestartRollsBackIsPublishedAgain() {
    swapTo(createSmallBuild());
    BuildDescription build = createLargeBuild(60);
    cluster.startSwap(TABLE, build);
    for (long version : List.of(2L, 4L)) {
      cluster.scheduler.runFor(20_000);
      restartAllProcesses();
      assertThat(assertOutcome(version, SwapOutcome.ROLLED_BACK).reason())
          .contains("version " + (version + 2));
      cluster.electLeader();
    }
    assertThat(assertOutcome(6, SwapOutcome.LIVE).buildId()).isEqualTo(build.buildId());
  }

  @Test
  void newLeaderCommitsARetryThatIsAlreadyRecorded() {
    swapTo(createSmallBuild());
    cluster.startSwap(TABLE, createLargeBuild(60));
    cluster.scheduler.runFor(5_000);
    restartAllProcesses();
    waitUntilActive("c", 3);
    VersionRecord retry = cluster.committedState.tables().getFirst().versions().getLast();
    assertThat(retry.stage()).isEqualTo(VersionState.RESERVED);
    assertThat(retry.flags()).contains(VersionRecord.Flag.RECORDED);
    cluster.electLeader();
    assertOutcome(4, SwapOutcome.LIVE);
  }

  @Test
  void rollbackThatARestartUndoesIsRepeated() {
    BuildDescription target = createLargeBuild(60);
    swapTo(target);
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);
    cluster.requestRollback(new RollbackRequest(TABLE, 1L, "rollback"));
    cluster.scheduler.runFor(5_000);
    restartAllProcesses();
    assertOutcome(4, SwapOutcome.ROLLED_BACK);
    assertThat(assertOutcome(6, SwapOutcome.LIVE).buildId()).isEqualTo(target.buildId());
    assertThatThrownBy(() -> rollBack(null)).hasMessageContaining("no earlier build");
  }

  @Test
  void retainedFilesYieldToTheRepairThatASwapNeeds() {
    fillDisksWithARetainedVersion();
    long version = cluster.startSwap(TABLE, createEvenBuild(80, PARTITION_BYTES / 100));
    chooseServerOfEachGroup().forEach(SimulatedServer::killProcess);
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @Test
  void serverWithAnExpiredCertificateIsReplaced() {
    swapTo(createSmallBuild());
    long version = cluster.startSwap(TABLE, createEvenBuild(80, PARTITION_BYTES / 10));
    chooseServerOfEachGroup().forEach(server -> server.isCertificateExpired = true);
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @Test
  void zoneThatJoinsDuringADownloadDoesNotHoldBackTheOthers() {
    swapTo(createLargeBuild(60));
    long version = cluster.startSwap(TABLE, createLargeBuild(60));
    cluster.scheduler.runFor(10_000);
    cluster.addServer("d").downloadRateFactor = 0.01;
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @Test
  void newLeaderKnowsThatAZoneJoinedAfterThePublish() {
    long version = cluster.startSwap(TABLE, createLargeBuild(60));
    cluster.scheduler.runFor(10_000);
    cluster.addServer("d").downloadRateFactor = 0.01;
    cluster.scheduler.runFor(10_000);
    cluster.electLeader();
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void zoneThatJoinsAfterThePublishDoesNotFailIt(boolean hasSmallLiveVersion) {
    if (hasSmallLiveVersion) {
      swapTo(createSmallBuild());
    }
    long version = cluster.startSwap(TABLE, createLargeBuild(60));
    cluster.scheduler.runFor(10_000);
    SimulatedServer joining = cluster.addServer("d");
    joining.downloadRateFactor = 0.01;
    checker.recordUncertainty("d", Timing.DISTANT_FUTURE); // P4 does not cover such a zone.
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @Test
  void drainingServerGetsNewBuildsIfItsZoneHasNoOtherServer() {
    swapTo(createSmallBuild());
    List<SimulatedServer> servers = getServersOfZone("a");
    getReconciler().drainServer(servers.getFirst().id);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    servers.stream().skip(1).forEach(SimulatedServer::killProcess);
    cluster.scheduler.runFor(10_000);
    servers.stream().skip(1).forEach(server -> getReconciler().decommissionServer(server.id));
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertOutcome(cluster.startSwap(TABLE, createSmallBuild()), SwapOutcome.LIVE);
  }

  @Test
  void zoneWithOnlyDrainedServersDoesNotFailTheSwap() {
    long version = startSwapBesideDrainedServers();

    waitUntilActive("c", version);
    assertOutcome(version, SwapOutcome.LIVE);
  }

  private long startSwapBesideDrainedServers() {
    swapTo(createSmallBuild());
    List<SimulatedServer> servers = getServersOfZone("a");
    List<SimulatedServer> undrained = chooseServerOfEachGroup();
    servers.stream()
        .filter(server -> !undrained.contains(server))
        .forEach(server -> getReconciler().drainServer(server.id));
    cluster.scheduler.runFor(MINUTE_MILLIS);
    undrained.forEach(SimulatedServer::killProcess);
    return cluster.startSwap(TABLE, createSmallBuild());
  }

  @Test
  void zoneWithOnlyDrainedServersDoesNotBlockTheNextPublish() {
    long version = startSwapBesideDrainedServers();
    cluster.scheduler.runFor(5 * MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions()).containsEntry("c", version);

    assertThat(requestPublish(TABLE, createSmallBuild()).version()).isEqualTo(version + 1);
  }

  @Test
  void rollbackDoesNotAllowThePurgeAfterARejectedPublish() {
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    getReconciler().setFrozen(TABLE, true);
    requestPublish(TABLE, createSmallBuild());
    rollBack(null);

    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
        .hasMessageContaining("is still served");
  }

  @Test
  void retainedFilesYieldToADrain() {
    fillDisksWithARetainedVersion();
    swapTo(createEvenBuild(80, PARTITION_BYTES / 100));
    List<SimulatedServer> drained = chooseServerOfEachGroup();
    drained.forEach(server -> getReconciler().drainServer(server.id));
    cluster.scheduler.runFor(5 * MINUTE_MILLIS);
    assertThat(drained)
        .extracting(server -> getReconciler().getServerStatus(server.id).health())
        .containsOnly(ServerHealth.DRAINED);
    assertTwoReplicasInEveryZone();
  }

  /** Leaves room for one share of a tenth of that version's size. */
  private void fillDisksWithARetainedVersion() {
    cluster.waitForOutcome(OTHER, cluster.startSwap(OTHER, createEvenBuild(8, PARTITION_BYTES)));
    cluster.waitForOutcome(OTHER, cluster.startSwap(OTHER, createEvenBuild(8, 1_000)));
    swapTo(createEvenBuild(80, PARTITION_BYTES / 100));
    limitDisks(SHARE_BYTES + SHARE_BYTES * 2 / 10 + 100_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {MINUTE_MILLIS, 28 * MINUTE_MILLIS + 30_000})
  void supersedingPublishKeepsItsSpaceWhileItsRecordIsDelayed(long delayMillis) {
    limitDisks(2 * SHARE_BYTES);
    swapTo(createEvenBuild(8, PARTITION_BYTES));
    cluster.startSwap(TABLE, createEvenBuild(8, PARTITION_BYTES));
    cluster.blobStore.maxRecordsPerRound = 0;
    long version = requestPublish(TABLE, createEvenBuild(8, PARTITION_BYTES)).version();
    cluster.scheduler.runFor(delayMillis);
    cluster.blobStore.maxRecordsPerRound = 1;
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @Test
  void publishWaitsForTheSpaceOfAVersionThatADeadZoneKeeps() {
    limitDisks(2 * SHARE_BYTES);
    swapTo(createEvenBuild(8, PARTITION_BYTES));
    killZone("c");
    waitUntilActive("b", cluster.startSwap(TABLE, createEvenBuild(8, PARTITION_BYTES)));
    cluster.scheduler.runFor(5_000);
    swapTo(createEvenBuild(8, PARTITION_BYTES));
  }

  @Test
  void publishIsNotReportedAsRejectedAfterADropOfItsFirstTable() {
    createDataset();
    cluster.blobStore.maxRecordsPerRound = 0;
    DatasetPublishRequest request = createDatasetRequest(TABLE, OTHER);
    assertThat(cluster.requestPublish(request).state()).isEqualTo(PublishResult.State.RESERVED);
    getReconciler().dropTable(TABLE);
    cluster.blobStore.maxRecordsPerRound = 1;
    PublishResult result = cluster.publishBuilds(request);
    assertThat(result.state()).isEqualTo(PublishResult.State.PUBLISHED);
    VersionStatus status = cluster.waitForOutcome(result.table(), result.version());
    assertThat(status.outcome()).isEqualTo(SwapOutcome.LIVE);
    assertThat(status.datasetBuilds()).containsOnlyKeys(OTHER);
  }

  @Test
  void dropOfARollbacksOnlyTableEndsTheVersionThatItCancels() {
    createDataset();
    for (int count = 0; count < 3; count++) {
      swapTo(createSmallBuild());
    }
    cluster.scheduler.runFor(5_000);
    waitUntilActive("a", cluster.publishBuilds(createDatasetRequest(TABLE, OTHER)).version());
    cluster.requestRollback(new RollbackRequest("identity", 1L, "rollback"));
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(5_000);
    assertThat(cluster.committedRouting.tables()).isEmpty();
    cluster.scheduler.runFor(30 * MINUTE_MILLIS);
    assertThat(
            cluster.waitForOutcome(OTHER, cluster.startSwap(OTHER, createSmallBuild())).outcome())
        .isEqualTo(SwapOutcome.LIVE);
  }

  private List<SimulatedServer> chooseServerOfEachGroup() {
    Set<Integer> groups = new HashSet<>();
    return getServersOfZone("a").stream()
        .filter(server -> groups.add(getReconciler().getServerStatus(server.id).group()))
        .toList();
  }

  private void createDataset() {
    getReconciler().createDataset(new DatasetDefinition("identity", List.of(TABLE, OTHER)));
  }

  private DatasetPublishRequest createDatasetRequest(String first, String second) {
    return new DatasetPublishRequest(
        "identity",
        new TreeMap<>(
            Map.of(first, createSmallBuild().buildId(), second, createSmallBuild().buildId())),
        false,
        "refresh",
        null);
  }

  private BuildDescription createEvenBuild(int partitionCount, long partitionBytes) {
    return cluster.blobStore.addBuild(
        new BuildDescription(
            new BuildId(cluster.random.nextLong()),
            0,
            1,
            1_000,
            0,
            "key",
            List.of("value"),
            Collections.nCopies(partitionCount, partitionBytes)));
  }
}

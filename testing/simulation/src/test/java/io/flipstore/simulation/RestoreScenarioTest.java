package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.reconciler.BuildDescription;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests with an {@code isReleased} parameter also run on the records of release 0.3.0. */
class RestoreScenarioTest extends ScenarioFixture {
  private static final String OTHER = "segments";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionKeepsBuildsThatNoServerHolds(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    List<BuildId> builds = swapToBuilds(4);

    restoreAndWait();

    assertThat(getReconciler().getBuildsToKeep(TABLE)).containsAll(builds);
    assertThat(cluster.restoreWarnings).hasSize(isReleased ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeThatNoServerHasSeenStaysInForce(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    BuildId purged = swapToBuilds(2).getFirst();
    cluster.scheduler.runFor(2_000);
    cluster.servers.forEach(server -> server.dropsResponses = true);
    getReconciler().purgeTable(TABLE, false);
    cluster.scheduler.runFor(1_000);
    if (isReleased) {
      cluster.blobStore.deletedBuilds.add(purged);
    }
    cluster.servers.forEach(server -> server.dropsResponses = false);

    restoreAndWait();

    assertThatThrownBy(() -> rollBack(1L)).hasMessageContaining("was purged");
    assertThat(cluster.servers).noneMatch(server -> server.disk.hasFile(purged, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectedFirstVersionIsNotServed(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    assertOutcome(cluster.startSwap(TABLE, createCorruptBuild()), SwapOutcome.REJECTED);
    cluster.scheduler.runFor(3_000);
    cluster.blobStore.corruptBuilds.clear();

    restoreAndWait();

    assertThat(cluster.committedRouting.tables()).isEmpty();
  }

  @Test
  void firstVersionThatWasRejectedDuringABucketOutageIsNotServed() {
    long version = cluster.startSwap(TABLE, createCorruptBuild());
    cluster.scheduler.runFor(1_000);
    cluster.blobStore.isDown = true;
    assertOutcome(version, SwapOutcome.REJECTED);
    cluster.scheduler.runFor(3_000);
    cluster.blobStore.isDown = false;

    restoreAndWait();

    assertThat(cluster.committedRouting.tables()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstBuildThatWasRolledBackIsNotServedAfterItsSiblingIsDropped(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    getReconciler().createDataset(new DatasetDefinition("identity", List.of(TABLE, OTHER)));
    swapTo(createSmallBuild());
    Map<String, BuildId> builds =
        Map.of(TABLE, createSmallBuild().buildId(), OTHER, createCorruptBuild().buildId());
    cluster.publishBuilds(
        new DatasetPublishRequest("identity", new TreeMap<>(builds), false, "key", null));
    assertOutcome(2, SwapOutcome.ROLLED_BACK);
    assertOutcome(3, SwapOutcome.LIVE);
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(3_000);

    restoreAndWait();

    assertThat(cluster.committedRouting.tables()).isEmpty();
  }

  @Test
  void tableWaitsForServersThatStartAfterTheDeadline() {
    BuildId newest = swapToBuilds(2).getLast();
    loseServers();
    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(40 * MINUTE_MILLIS);

    cluster.addServers(ZONES, 2);
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(getServedBuilds()).containsOnly(newest);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedSwapWaitsForServersThatCanDownloadIt(boolean lacksSpace) {
    swapToBuilds(1);
    BuildDescription build = createLargeBuild(60);
    cluster.startSwap(TABLE, build);
    cluster.scheduler.runFor(2_000);
    loseServers();
    cluster.restoreFromWitnesses();
    SimulatedServer first = cluster.addServer("a");
    if (lacksSpace) {
      first.disk.capacityBytes = 1_000;
    } else {
      first.downloadRateFactor = 0;
    }
    cluster.scheduler.runFor(40 * MINUTE_MILLIS);

    first.downloadRateFactor = 1;
    cluster.addServers(ZONES, 4);
    cluster.scheduler.runFor(20 * MINUTE_MILLIS);

    assertThat(getServedBuilds()).containsOnly(build.buildId());
  }

  @Test
  void restoredCorruptBuildGoesLiveAfterItsRepair() {
    BuildId buildId = restoreCorruptBuild();

    cluster.blobStore.corruptBuilds.clear();
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);

    assertThat(getServedBuilds()).containsOnly(buildId);
  }

  @Test
  @ExpectedToFail("A restored table without a live version waits for its files without a timeout")
  void swapOfARestoredCorruptBuildEnds() {
    restoreCorruptBuild();

    assertThat(getTableStatus().versions())
        .noneMatch(version -> version.outcome() == SwapOutcome.PENDING);
  }

  private BuildId restoreCorruptBuild() {
    BuildDescription build = createCorruptBuild();
    cluster.startSwap(TABLE, build);
    cluster.scheduler.runFor(2_000);
    loseServers();
    cluster.restoreFromWitnesses();
    cluster.addServers(ZONES, 2);
    cluster.scheduler.runFor(40 * MINUTE_MILLIS);
    return build.buildId();
  }

  @Test
  void publishSupersedesARestoredBuildThatIsCorrupt() {
    cluster.startSwap(TABLE, createCorruptBuild());
    cluster.scheduler.runFor(2_000);
    loseServers();
    cluster.restoreFromWitnesses();
    cluster.addServers(ZONES, 2);
    cluster.scheduler.runFor(40 * MINUTE_MILLIS);

    assertOutcome(cluster.startSwap(TABLE, createSmallBuild()), SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableWithoutItsNewestManifestKeepsItsOtherBuilds(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    List<BuildId> builds = swapToBuilds(3);
    cluster.blobStore.deletedBuilds.add(builds.getLast());
    loseServers();

    restoreAndWait();

    assertThat(cluster.restoreWarnings)
        .anyMatch(text -> text.contains(builds.getLast().toString()));
    assertThat(cluster.committedRouting.tables()).isEmpty();
    assertThat(getTableStatus().isDropped()).isFalse();
    assertThat(getReconciler().getBuildsToKeep(TABLE)).containsAll(builds);
    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
        .hasMessageContaining("no version is served");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishIsAcceptedAlthoughTheLiveManifestIsGone(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    BuildId live = swapToBuilds(1).getFirst();
    cluster.blobStore.deletedBuilds.add(live);

    restoreAndWait();

    assertThat(cluster.restoreWarnings).anyMatch(text -> text.contains(live.toString()));
    swapTo(createSmallBuild());
  }

  @Test
  void siblingOfATableWithoutItsNewestManifestRefusesAPurge() {
    getReconciler().createDataset(new DatasetDefinition("identity", List.of(TABLE, OTHER)));
    Map<String, BuildId> builds =
        Map.of(TABLE, createSmallBuild().buildId(), OTHER, createSmallBuild().buildId());
    cluster.publishBuilds(
        new DatasetPublishRequest("identity", new TreeMap<>(builds), false, "key", null));
    assertOutcome(1, SwapOutcome.LIVE);
    cluster.blobStore.deletedBuilds.add(builds.get(OTHER));
    loseServers();

    restoreAndWait();

    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
        .hasMessageContaining("no version is served");
  }

  @Test
  void interruptedVersionNamesTheVersionThatResumesIt() {
    swapToBuilds(1);
    long version = cluster.startSwap(TABLE, createLargeBuild(30));
    cluster.scheduler.runFor(3_000);

    restoreAndWait();

    Long retryVersion = getReconciler().getVersionStatus(TABLE, version).retryVersion();
    assertThat(retryVersion).isEqualTo(1_000_003);
    assertOutcome(retryVersion, SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeWaitsForADiskThatWasReplacedDuringABucketOutage(boolean isSameDisk) {
    swapToBuilds(2);
    cluster.blobStore.isDown = true;
    SimulatedServer previous = cluster.servers.getFirst();
    previous.killProcess();
    SimulatedServer successor = cluster.addServer(previous.id, previous.zone);
    if (isSameDisk) {
      successor.killProcess();
      successor.copyDiskId(previous);
      successor.startProcess();
    }
    cluster.scheduler.runFor(30_000);
    cluster.blobStore.isDown = false;

    restoreAndWait();
    getReconciler().purgeTable(TABLE, false);
    cluster.scheduler.runFor(10_000);

    assertThat(getTableStatus().purgePendingServerIds())
        .isEqualTo(isSameDisk ? List.of() : List.of("server-0 (previous disk)"));
  }

  @Test
  void pendingPublishKeepsItsForceAndItsKey() {
    swapToBuilds(1);
    BuildDescription build = createLargeBuild(30);
    startTraffic(build.buildId());
    PublishRequest request = new PublishRequest(TABLE, build.buildId(), true, "key", null);
    cluster.publishBuild(request);
    cluster.scheduler.runFor(3_000);

    restoreAndWait();

    assertThat(getServedBuilds()).containsOnly(build.buildId());
    assertOutcome(cluster.publishBuild(request).version(), SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void canaryCheckDoesNotUndoAPendingRollback(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    BuildDescription target = createLargeBuild(30);
    swapTo(target);
    swapToBuilds(2);
    startTraffic(target.buildId());
    cluster.requestRollback(new RollbackRequest(TABLE, 1L, "key"));
    cluster.scheduler.runFor(3_000);
    assertThat(getServedBuilds()).doesNotContain(target.buildId());

    restoreAndWait();

    assertThat(getServedBuilds()).containsOnly(target.buildId());
  }

  @Test
  void rollbackThatOnlyServersKnowStillBarsWhatItLeft() {
    List<BuildId> builds = swapToBuilds(2);
    cluster.blobStore.isDown = true;
    rollBack(null);
    cluster.blobStore.isDown = false;

    restoreAndWait();

    assertThat(getServedBuilds()).containsOnly(builds.getFirst());
    assertThatThrownBy(() -> rollBack(null)).hasMessageContaining("no earlier build");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningCanaryCheckResumes(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    BuildId good = swapToBuilds(1).getFirst();
    BuildDescription bad = createSmallBuild();
    startTraffic(bad.buildId());
    cluster.startSwap(TABLE, bad);
    cluster.scheduler.runUntil(
        () ->
            cluster.servers.stream()
                .anyMatch(
                    server -> server.routing.tables().get(TABLE).activeVersions().get("a") == 2),
        MINUTE_MILLIS,
        10);

    restoreAndWait();

    assertThat(getServedBuilds()).containsOnly(good);
    VersionStatus version = assertOutcome(2, SwapOutcome.ROLLED_BACK);
    assertThat(version.timings().activatedAtMillis()).containsOnlyKeys("a");
  }

  @Test
  void restoreRepeatsARollbackThatHasNotFlippedAtOnce() {
    BuildId good = swapToBuilds(1).getFirst();

    restoreBeforeTheFlipOfAnAutomaticRollback(createLargeBuild(300));
    cluster.scheduler.runFor(MINUTE_MILLIS);

    long active = getTableStatus().activeVersions().get("a");
    assertThat(getReconciler().getVersionStatus(TABLE, active).buildId()).isEqualTo(good);
  }

  @Test
  @ExpectedToFail("A restore publishes only one version, and the rollback comes first")
  void restoreResumesTheRetryBehindARollbackThatHasNotFlipped() {
    swapToBuilds(1);
    BuildDescription later = createLargeBuild(300);

    restoreBeforeTheFlipOfAnAutomaticRollback(later);
    cluster.scheduler.runFor(35 * MINUTE_MILLIS);

    assertThat(getTableStatus().versions().getLast().buildId()).isEqualTo(later.buildId());
  }

  private void restoreBeforeTheFlipOfAnAutomaticRollback(BuildDescription later) {
    BuildDescription bad = createSmallBuild();
    cluster.scheduler.runFor(1_000);
    killZone("c");
    cluster.startSwap(TABLE, bad);
    waitUntilActive("b", 2);
    cluster.startSwap(TABLE, later);
    cluster.scheduler.runFor(1_000);
    cluster.blobStore.isDown = true;
    getServersOfZone("b").forEach(server -> server.dropsRequests = true);
    checker.recordUncertainty("b", cluster.getNowMillis());
    startTraffic(bad.buildId());
    assertThat(
            cluster.scheduler.runUntil(
                () -> getTableStatus().versions().getLast().version() >= 4, MINUTE_MILLIS, 1))
        .isTrue();
    cluster.scheduler.runFor(500);
    assertThat(getTableStatus().activeVersions()).containsEntry("a", 2L);
    getServersOfZone("b").forEach(server -> server.dropsRequests = false);
    cluster.blobStore.isDown = false;
    cluster.restoreFromWitnesses();
  }

  @Test
  void failedCanaryCheckSurvivesARestoreWhileALaterRetryWaits() {
    swapToBuilds(1);
    BuildDescription bad = createSmallBuild();
    BuildDescription later = createLargeBuild(300);
    cluster.scheduler.runFor(1_000);
    killZone("c");
    cluster.startSwap(TABLE, bad);
    waitUntilActive("b", 2);
    cluster.startSwap(TABLE, later);
    cluster.scheduler.runFor(1_000);
    cluster.blobStore.isDown = true;
    startTraffic(bad.buildId());
    assertOutcome(2, SwapOutcome.ROLLED_BACK);
    getServersOfZone("c").forEach(SimulatedServer::startProcess);
    assertOutcome(4, SwapOutcome.LIVE);
    cluster.scheduler.runFor(5_000);
    TableRouting routed = cluster.committedRouting.tables().get(TABLE);
    assertThat(routed.fields().getValue(TableRouting.HAS_WAITING_RETRY)).isTrue();

    cluster.blobStore.isDown = false;
    restoreAndWait();

    assertOutcome(2, SwapOutcome.ROLLED_BACK);
  }

  @Test
  void restoredNumberExceedsThatOfALostRollbackAfterAGap() {
    swapToBuilds(2);
    cluster.blobStore.isDown = true;
    cluster.electLeader();
    getReconciler().recordMissingWitnesses(cluster.committedRouting.revision());
    cluster.scheduler.runFor(5_000);
    long lostVersion = rollBack(null).version();
    loseServers();
    cluster.blobStore.isDown = false;

    restoreAndWait();

    // The unread bucket may have had a version 3.
    assertThat(lostVersion).isGreaterThan(1_000);
    assertThat(getTableStatus().versions()).noneMatch(version -> version.version() == lostVersion);
    assertThat(cluster.committedState.tables().getFirst().highestVersion())
        .isGreaterThan(lostVersion);
  }

  @Test
  void drainsAndIdempotencyKeysSurvive() {
    PublishRequest request =
        new PublishRequest(TABLE, createSmallBuild().buildId(), false, "first-run", null);
    assertOutcome(cluster.publishBuild(request).version(), SwapOutcome.LIVE);
    swapToBuilds(2);
    getReconciler().drainServer("server-0");
    cluster.scheduler.runFor(20_000);

    restoreAndWait();

    assertThat(getReconciler().getServerStatus("server-0").health())
        .isEqualTo(ServerHealth.DRAINED);
    assertThat(
            cluster
                .publishBuild(
                    new PublishRequest(
                        TABLE, createSmallBuild().buildId(), false, "first-run", null))
                .version())
        .isEqualTo(1);
  }

  @Test
  void purgeStillWaitsForDownAndDecommissionedServers() {
    swapToBuilds(1);
    cluster.servers.get(0).killProcess();
    decommissionServer(cluster.servers.get(4));
    getReconciler().dropTable(TABLE);
    getReconciler().purgeTable(TABLE, false);
    cluster.scheduler.runFor(3_000);

    restoreAndWait();
    cluster.servers.get(4).startProcess();
    cluster.scheduler.runFor(3_000);

    assertThat(getTableStatus().purgePendingServerIds()).containsExactly("server-0", "server-4");
    assertThat(cluster.servers.get(4).rejection).contains("was decommissioned");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatWasDownDuringTheRestoreCannotRejoinAfterItsDecommission(boolean isReleased) {
    swapToBuilds(1);
    SimulatedServer server = cluster.servers.getFirst();
    server.killProcess();
    if (isReleased) {
      cluster.blobStore.serverSnapshot = null;
    }
    restoreAndWait();

    decommissionServer(server);
    server.startProcess();
    cluster.scheduler.runFor(3_000);

    assertThat(server.rejection).contains("was decommissioned");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeBarsBuildsThatARollbackLeft(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    List<BuildId> builds = swapToBuilds(3);
    rollBack(1L);
    restoreAndWait();

    assertThat(getReconciler().purgeTable(TABLE, false)).isEqualTo(builds.subList(1, 3));
  }

  @Test
  void decommissionThatNoServerHasSeenStaysInForce() {
    swapToBuilds(1);
    cluster.servers.getFirst().killProcess();
    cluster.scheduler.runFor(10_000);
    cluster.servers.forEach(server -> server.dropsResponses = true);
    getReconciler().decommissionServer("server-0");
    cluster.scheduler.runFor(1_000);
    cluster.servers.forEach(server -> server.dropsResponses = false);

    restoreAndWait();

    assertThat(getReconciler().getStatus().servers()).hasSize(11);
    assertTwoReplicasInEveryZone();
  }

  @Test
  void secondRestoreKeepsTheServersThatAForcedOneDidWithout() {
    swapToBuilds(1);
    cluster.isolatedZones.addAll(ZONES);
    cluster.restoreFromWitnesses();
    cluster.isolatedZones.clear();

    cluster.restoreFromWitnesses();

    assertThat(getReconciler().getStatus().servers()).hasSize(12);
  }

  @Test
  void purgeWaitsForTheDisksThatAForcedRestoreDidWithout() {
    swapToBuilds(2);
    cluster.servers.forEach(SimulatedServer::killProcess);
    cluster.restoreFromWitnesses();
    cluster.servers.stream().skip(1).forEach(SimulatedServer::startProcess);
    cluster.scheduler.runFor(MINUTE_MILLIS);

    getReconciler().purgeTable(TABLE, false);
    cluster.scheduler.runFor(10_000);

    assertThat(getTableStatus().purgePendingServerIds()).containsExactly("server-0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void purgeWaitsForThePreviousDiskOfAReusedId(boolean isDecommissioned) {
    swapToBuilds(1);
    SimulatedServer previous = cluster.servers.getFirst();
    previous.killProcess();
    if (isDecommissioned) {
      decommissionServer(previous);
    }
    cluster.addServer(previous.id, previous.zone);
    cluster.scheduler.runFor(20_000);
    swapToBuilds(1);

    getReconciler().purgeTable(TABLE, false);
    cluster.scheduler.runFor(10_000);
    assertThat(getTableStatus().purgePendingServerIds())
        .containsExactly("server-0 (previous disk)");

    getReconciler().markPreviousDisksErased(previous.id);
    // A repetition succeeds and changes nothing.
    getReconciler().markPreviousDisksErased(previous.id);
    assertThat(getTableStatus().purgePendingServerIds()).isEmpty();
    assertThat(getReconciler().getServerStatus(previous.id).health())
        .isEqualTo(ServerHealth.SERVING);
  }

  @Test
  void purgeIsRefusedAfterAWaitingPublishIsLostWithItsLeader() {
    swapToBuilds(2);
    cluster.isolatedZones.addAll(ZONES);
    cluster.scheduler.runFor(10_000);
    assertThat(requestPublish(TABLE, createSmallBuild()).state())
        .isEqualTo(PublishResult.State.WAITING);
    cluster.scheduler.runFor(1_000);
    assertThat(getTableStatus().lastRejection()).isNull();

    cluster.electLeader();

    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
        .hasMessageContaining("is still served");
  }

  @Test
  @ExpectedToFail("During a bucket outage, only coordinators and servers store a rollback")
  void rollbackDuringABucketOutageSurvivesTheLossOfEveryDisk() {
    BuildId target = swapToBuilds(2).getFirst();
    cluster.blobStore.isDown = true;
    rollBack(null);
    loseServers();
    cluster.blobStore.isDown = false;

    cluster.restoreFromWitnesses();
    cluster.addServers(ZONES, 2);
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(getServedBuilds()).containsOnly(target);
  }

  @Test
  void rollbackDuringABucketOutageKeepsItsKey() {
    BuildId target = swapToBuilds(3).get(1);
    cluster.blobStore.isDown = true;
    RollbackRequest request = new RollbackRequest(TABLE, null, "key");
    assertOutcome(cluster.requestRollback(request).version(), SwapOutcome.LIVE);
    cluster.blobStore.isDown = false;

    restoreAndWait();

    assertThat(cluster.requestRollback(request).buildId()).isEqualTo(target);
  }

  private void decommissionServer(SimulatedServer server) {
    server.killProcess();
    cluster.scheduler.runFor(10_000);
    getReconciler().decommissionServer(server.id);
  }

  private List<BuildId> swapToBuilds(int count) {
    List<BuildDescription> builds = Stream.generate(this::createSmallBuild).limit(count).toList();
    builds.forEach(this::swapTo);
    cluster.scheduler.runFor(2_000);
    return builds.stream().map(BuildDescription::buildId).toList();
  }

  private void loseServers() {
    cluster.servers.forEach(SimulatedServer::killProcess);
  }

  private void restoreAndWait() {
    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(3 * MINUTE_MILLIS);
  }

  /** Returns the build that each zone has active. */
  private List<BuildId> getServedBuilds() {
    TableRouting table = cluster.committedRouting.tables().get(TABLE);
    return table.activeVersions().values().stream()
        .map(version -> table.findVersion(version).buildId())
        .toList();
  }

  /** Makes each server report a hit rate of 5% for {@code sparseBuild}, and of 70% for others. */
  private void startTraffic(BuildId sparseBuild) {
    cluster.scheduler.scheduleRepeatedly(
        () -> 100,
        () -> {
          for (SimulatedServer server : cluster.servers) {
            TableRouting table = server.routing.tables().get(TABLE);
            if (table == null) {
              continue; // The server is stopped.
            }
            long version = table.activeVersions().get(server.zone);
            boolean isSparse = table.findVersion(version).buildId().equals(sparseBuild);
            server.lookupRates.clear();
            server.lookupRates.put(version, 1000.0);
            table.versions().stream()
                .filter(
                    older -> older.version() < version && older.phase() == VersionPhase.ACTIVATED)
                .forEach(older ->
                    server.canaryReports.merge(
                        version,
                        new CanaryReport(older.version(), 100, 100, 70, isSparse ? 5 : 70, 0),
                        CanaryReport::addCounts));
          }
        });
    cluster.scheduler.runFor(5_000);
  }
}

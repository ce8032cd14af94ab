package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.VersionTimings;
import io.flipstore.adminapi.status.ZoneCoverage;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.reconciler.BuildDescription;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SwapScenarioTest extends ScenarioFixture {
  @Test
  void smallTableFlipsZoneByZoneWithinSeconds() {
    swapTo(createSmallBuild());
    Set<List<Long>> activeVersionSteps = new LinkedHashSet<>();
    cluster.commitListeners.add(routing ->
        activeVersionSteps.add(List.copyOf(routing.tables().get(TABLE).activeVersions().values())));

    assertThat(swapTo(createSmallBuild())).isLessThan(2_500);

    assertThat(activeVersionSteps)
        .containsExactly(
            List.of(1L, 1L, 1L), List.of(2L, 1L, 1L), List.of(2L, 2L, 1L), List.of(2L, 2L, 2L));
    assertThat(getTableStatus().versions())
        .extracting(VersionStatus::stage)
        .containsExactly(VersionState.RETAINED, VersionState.ACTIVE);
    assertThat(getReconciler().getStatus().events()).noneMatch(ClusterEvent::isWarning);
  }

  @Test
  void newClientReadsALiveVersionWithTheRoutingOfAnyServer() {
    swapTo(createSmallBuild());
    long version = cluster.startSwap(TABLE, createSmallBuild());
    assertNewClientsReadOnceLive(version);

    RollbackRequest rollback = new RollbackRequest(TABLE, null, cluster.createIdempotencyKey());
    assertNewClientsReadOnceLive(cluster.requestRollback(rollback).version());
  }

  @Test
  void swapIsPendingWhileAJoiningServerOffersFreshRoutingWithoutTheFlip() {
    swapTo(createSmallBuild());
    long version = cluster.startSwap(TABLE, createSmallBuild());
    waitUntil(() -> getTableStatus().activeVersions().containsValue(version));
    SimulatedServer joining = cluster.addServer("a");
    waitUntil(() -> joining.routing.revision() != 0);
    joining.dropsRequests = true;

    waitUntil(() -> getReconciler().getVersionStatus(TABLE, version).outcome() == SwapOutcome.LIVE);

    assertThat(joining.routing.tables().get(TABLE).activeVersions()).containsValue(version - 1);
    assertThat(cluster.getNowMillis() - joining.acceptedMillis)
        .isGreaterThan(RoutingPush.MAX_FRESH_AGE_MILLIS);
  }

  @Test
  void dropIsPropagatedOnceNoServerRoutesTheTable() {
    swapTo(createSmallBuild());
    cluster.servers.getFirst().pauseEndMillis = cluster.getNowMillis() + 2_000;

    getReconciler().dropTable(TABLE);
    waitUntil(() -> getReconciler().getDropPendingServerIds(TABLE).isEmpty());

    assertThat(cluster.servers).noneMatch(server -> server.routing.tables().containsKey(TABLE));
    getReconciler().dropTable(TABLE);
    assertThat(getReconciler().getDropPendingServerIds(TABLE))
        .as("after a repeated drop")
        .isEmpty();
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.scheduler.runUntil(condition, MINUTE_MILLIS, 1)).isTrue();
  }

  private void assertNewClientsReadOnceLive(long version) {
    waitUntil(() -> getReconciler().getVersionStatus(TABLE, version).outcome() == SwapOutcome.LIVE);
    for (String zone : Arrays.asList("a", "b", "c", "without-servers", null)) {
      assertThat(cluster.servers)
          .as("the version that a new client of zone %s selects", zone)
          .extracting(server ->
              new VersionRule()
                  .selectVersion(server.routing.tables().get(TABLE), zone, 0)
                  .version())
          .containsOnly(version);
    }
  }

  @Test
  void groupsAlternateWithGapsAndTheEstimateHolds() {
    List<Integer> turns = new ArrayList<>(List.of(-1));
    cluster.commitListeners.add(routing -> {
      Integer group = routing.transferGroups().getOrDefault("a", -1);
      if (!group.equals(turns.getLast())) {
        turns.add(group);
      }
    });
    BuildDescription build = createLargeBuild(50);
    PublishResult dryRun =
        getReconciler()
            .dryRunPublish(
                PublishRequest.create(TABLE, build.buildId()).toDatasetRequest(),
                Map.of(TABLE, build));
    assertThat(getReconciler().getState().tables()).isEmpty();

    assertThat(swapTo(build))
        .isBetween(dryRun.estimatedMillis() - 3_000, dryRun.estimatedMillis() + 3_000);

    assertThat(turns).containsExactly(-1, 0, -1, 1, -1, 0, -1, 1, -1);
    assertThat(cluster.getDownloadedBytes()).isEqualTo(dryRun.requiredBytes());
  }

  @Test
  void spreadBetweenHealthyServersCausesNoExtraDownloads() {
    long startBytes = cluster.getDownloadedBytes();
    swapTo(createLargeBuild(40));
    long neededBytes = cluster.getDownloadedBytes() - startBytes;
    for (int index = 0; index < cluster.servers.size(); index += 4) {
      cluster.servers.get(index).downloadRateFactor = 0.3;
    }

    swapTo(createLargeBuild(40));
    cluster.scheduler.runFor(10 * MINUTE_MILLIS);

    assertThat(cluster.getDownloadedBytes() - startBytes - neededBytes)
        .isLessThan(neededBytes * 102 / 100);
  }

  @Test
  void deletionGetsATurnUnlessItMakesNoProgress() {
    cluster.servers.getFirst().disk.undeletedBytes = 1L << 30;

    cluster.scheduler.runFor(2_000);
    assertThat(cluster.committedRouting.transferGroups()).containsOnlyKeys("a");

    cluster.scheduler.runFor(2 * MINUTE_MILLIS);
    assertThat(cluster.committedRouting.transferGroups()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stalled", "slow", "paused", "full"})
  void faultyServerAddsLessThanAMinutePlusItsShare(String fault) {
    long healthyMillis = swapTo(createLargeBuild(40));
    long startMillis = cluster.getNowMillis();
    long version = cluster.startSwap(TABLE, createLargeBuild(40));
    SimulatedServer server = cluster.servers.getFirst();
    switch (fault) {
      case "stalled" -> server.downloadRateFactor = 0;
      case "slow" -> server.downloadRateFactor = 0.05;
      case "paused" -> server.pauseEndMillis = 60 * MINUTE_MILLIS;
      default -> server.disk.capacityBytes = server.disk.getUsedBytes();
    }
    assertThat(
            cluster.scheduler.runUntil(
                () ->
                    getReconciler().getVersionStatus(TABLE, version).blockers().stream()
                        .anyMatch(
                            blocker -> blocker.isFaulty() && blocker.serverId().equals(server.id)),
                MINUTE_MILLIS,
                500))
        .isTrue();

    assertOutcome(version, SwapOutcome.LIVE);

    assertThat(cluster.getNowMillis() - startMillis)
        .isLessThan(healthyMillis + MINUTE_MILLIS + 40_000);
    assertTwoReplicasInEveryZone();
  }

  @Test
  void versionThatCannotBeDownloadedIsRolledBackAtItsOriginalDeadlineAcrossFailovers() {
    BuildDescription live = createSmallBuild();
    swapTo(live);
    BuildDescription corrupt = createCorruptBuild();
    cluster.startSwap(TABLE, corrupt);
    long startMillis = cluster.getNowMillis();
    for (int failover = 0; failover < 3; failover++) {
      cluster.scheduler.runFor(5 * MINUTE_MILLIS);
      cluster.wallClockOffsetMillis -= 600 * MINUTE_MILLIS;
      cluster.electLeader();
    }

    assertThat(assertOutcome(2, SwapOutcome.ROLLED_BACK).reason())
        .contains("not downloaded before its deadline");

    assertThat(assertOutcome(3, SwapOutcome.LIVE).buildId()).isEqualTo(live.buildId());
    assertThat(cluster.getNowMillis() - startMillis)
        .isBetween(28 * MINUTE_MILLIS, 29 * MINUTE_MILLIS);
    assertThat(getReconciler().getBuildsToKeep(TABLE)).contains(corrupt.buildId());
  }

  @Test
  void tableThatPrefersErrorsActivatesAnIncompleteVersionAtTheDeadline() {
    swapTo(createSmallBuild());
    getReconciler().setPolicy(TABLE, new TablePolicy(0.5, 0, 200, 1, 0, true, 5, MINUTE_MILLIS));

    swapTo(createCorruptBuild());

    assertThat(getTableStatus().coverage())
        .extracting(ZoneCoverage::coveredPartitionCount)
        .containsOnly(3);
  }

  @Test
  void isolatedZoneKeepsItsVersionUntilItCoversTheNewOne() {
    swapTo(createSmallBuild());
    cluster.isolatedZones.add("c");
    cluster.startSwap(TABLE, createLargeBuild(5));
    cluster.scheduler.runFor(3 * MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions()).isEqualTo(Map.of("a", 2L, "b", 2L, "c", 1L));
    assertThat(getReconciler().getVersionStatus(TABLE, 2).reason())
        .contains("zone c is unreachable");

    cluster.isolatedZones.clear();

    assertOutcome(2, SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, hit rate fell", "60, 10, error rate rose"})
  void badCanaryIsRolledBackBeforeTheSecondZoneFlips(
      int hitCount, int errorCount, String expectedReason) {
    swapTo(createSmallBuild());
    startTraffic(hitCount, errorCount, 0);

    VersionStatus version =
        assertOutcome(cluster.startSwap(TABLE, createSmallBuild()), SwapOutcome.ROLLED_BACK);

    assertThat(version.reason()).contains(expectedReason);
    assertThat(assertOutcome(3, SwapOutcome.LIVE).kind()).isEqualTo(VersionKind.AUTOMATIC_ROLLBACK);
    assertThat(getReconciler().getVersionStatus(TABLE, 2).timings().activatedAtMillis())
        .containsOnlyKeys("a");
  }

  @Test
  void badCanaryOfOneTableRollsBackItsDataset() {
    getReconciler().createDataset(new DatasetDefinition("identity", List.of(TABLE, "segments")));
    getReconciler().setPolicy(TABLE, new TablePolicy(0.5, 0, 200, 1, 0, false, 5, MINUTE_MILLIS));
    List<DatasetPublishRequest> requests =
        Stream.of("first", "second")
            .map(key ->
                new DatasetPublishRequest(
                    "identity",
                    new TreeMap<>(
                        Map.of(
                            TABLE,
                            createSmallBuild().buildId(),
                            "segments",
                            createSmallBuild().buildId())),
                    false,
                    key,
                    null))
            .toList();
    assertOutcome(cluster.publishBuilds(requests.getFirst()).version(), SwapOutcome.LIVE);
    startTraffic(5, 0, 0);

    cluster.publishBuilds(requests.getLast());

    assertThat(assertOutcome(2, SwapOutcome.ROLLED_BACK).reason())
        .contains("table segments: the hit rate fell");
    assertThat(assertOutcome(3, SwapOutcome.LIVE).datasetBuilds())
        .isEqualTo(requests.getFirst().builds());
  }

  @Test
  void healthyCanarySoaksOnce() {
    swapTo(createSmallBuild());
    startTraffic(60, 0, 0);

    assertThat(swapTo(createSmallBuild()))
        .isBetween(TablePolicy.DEFAULTS.soakMillis(), 2 * TablePolicy.DEFAULTS.soakMillis());
  }

  @Test
  void swapWaitsForCanaryResultsThatOutlastTheSoakTime() {
    swapTo(createSmallBuild());
    startTraffic(5, 0, 2 * TablePolicy.DEFAULTS.soakMillis());

    assertOutcome(cluster.startSwap(TABLE, createSmallBuild()), SwapOutcome.ROLLED_BACK);
  }

  @Test
  void leaderElectedAtTheFirstFlipRollsBackABadBuild() {
    swapTo(createSmallBuild());
    startTraffic(5, 0, 1_000);
    long version = cluster.startSwap(TABLE, createSmallBuild());
    while (cluster.servers.stream().noneMatch(server -> getActiveVersion(server) == version)) {
      cluster.scheduler.runFor(10);
    }

    cluster.leader.isStopped = true;
    cluster.electLeader();

    assertThat(assertOutcome(version, SwapOutcome.ROLLED_BACK).timings().activatedAtMillis())
        .containsOnlyKeys("a");
  }

  @Test
  void flipWaitsForTheCacheWarmUpWithinALimit() {
    swapTo(createSmallBuild());
    cluster.servers.forEach(
        server -> server.cacheWarmUpEndMillis = cluster.getNowMillis() + 10_000);
    assertThat(swapTo(createSmallBuild())).isBetween(10_000L, 13_000L);

    cluster.servers.forEach(server -> server.cacheWarmUpEndMillis = Long.MAX_VALUE);
    assertThat(swapTo(createSmallBuild())).isBetween(30_000L, 34_000L);

    long startMillis = cluster.getNowMillis();
    rollBack(null);
    assertThat(cluster.getNowMillis() - startMillis).isBetween(2_000L, 5_000L);
  }

  @Test
  void statusNamesEachPhaseOfASwap() {
    swapTo(createSmallBuild());
    startTraffic(60, 0, 0);
    cluster.servers.forEach(server ->
        server.cacheWarmUpEndMillis =
            cluster.getNowMillis() + (server.zone.equals("c") ? 12_000 : 4_000));
    long version = cluster.startSwap(TABLE, createSmallBuild());

    List<String> phases = new ArrayList<>();
    for (String phase;
        (phase = getReconciler().getVersionStatus(TABLE, version).phase()) != null; ) {
      if (phases.isEmpty() || !phases.getLast().equals(phase)) {
        phases.add(phase);
      }
      cluster.scheduler.runFor(10);
    }

    // Between two zones, the flip may end before or after the canary results arrive.
    assertThat(phases).contains("flip");
    assertThat(phases)
        .filteredOn(phase -> !phase.equals("flip"))
        .startsWith("download", "warming", "canary")
        .endsWith("canary", "warming", "canary", "drain");
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @Test
  void drainRunsDuringTheLastCanaryCheck() {
    swapTo(createSmallBuild());
    startTraffic(60, 0, 2_000);

    VersionTimings timings =
        assertOutcome(cluster.startSwap(TABLE, createSmallBuild()), SwapOutcome.LIVE).timings();

    assertThat(timings.finishedAtMillis() - timings.activatedAtMillis().get("c"))
        .isBetween(2_000L, 2_499L);
  }

  private static long getActiveVersion(SimulatedServer server) {
    return server.routing.tables().get(TABLE).activeVersions().get(server.zone);
  }

  /**
   * Sends each server 100 lookups every 100 ms, of which version 1 holds 70 and version 2 {@code
   * hitCount}. A server reports results from {@code resultDelayMillis} after its flip.
   */
  private void startTraffic(int hitCount, int errorCount, long resultDelayMillis) {
    Map<String, Long> flipMillis = new HashMap<>();
    cluster.scheduler.scheduleRepeatedly(
        () -> 100,
        () -> {
          long nowMillis = cluster.getNowMillis();
          for (SimulatedServer server : cluster.servers) {
            long version = getActiveVersion(server);
            server.lookupRates.clear();
            server.lookupRates.put(version, 1000.0);
            if (version == 2
                && nowMillis - flipMillis.computeIfAbsent(server.id, _ -> nowMillis)
                    >= resultDelayMillis) {
              server.canaryReports.merge(
                  version,
                  new CanaryReport(1, 100, 100, 70, hitCount, errorCount),
                  CanaryReport::addCounts);
            }
          }
        });
    cluster.scheduler.runFor(5_000);
  }
}

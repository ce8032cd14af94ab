package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The canary check beside outages, restarts and other commands. */
class CanaryScenarioTest extends ScenarioFixture {
  private final SimulatedTraffic traffic = new SimulatedTraffic(cluster, TABLE, ZONES);

  @Test
  void versionIsNotComparedWithOneThatOnlyADeadZoneHas() {
    swapTo(createSmallBuild());
    killZone("c");
    BuildDescription reduced = createBadBuild();
    cluster.publishBuild(new PublishRequest(TABLE, reduced.buildId(), true, "reduced", null));
    cluster.scheduler.runFor(MINUTE_MILLIS);
    long version = cluster.startSwap(TABLE, createBadBuild());
    assertOutcome(version, SwapOutcome.LIVE);
    assertThat(getTableStatus().activeVersions().values()).containsOnly(version);
  }

  @Test
  void publishWaitsForTheCanaryCheckOfTheLastReachableZone() {
    swapTo(createSmallBuild());
    killZone("c");
    traffic.zones.retainAll(Set.of("b"));
    long bad = cluster.startSwap(TABLE, createBadBuild());
    waitUntilActive("b", bad);
    long next = cluster.startSwap(TABLE, createLargeBuild(60));
    assertThat(getReconciler().getVersionStatus(TABLE, bad).reason()).contains("hit rate fell");
    assertOutcome(next, SwapOutcome.LIVE);
  }

  @Test
  void versionIsEvaluatedWhileALaterOneDownloadsAndThatOneStillGoesLive() {
    swapTo(createSmallBuild());
    traffic.zones.retainAll(Set.of("c"));
    cluster.isolatedZones.add("c");
    cluster.scheduler.runFor(20_000);
    long bad = cluster.startSwap(TABLE, createBadBuild());
    waitUntilActive("b", bad);
    BuildDescription good = createLargeBuild(60);
    long next = cluster.startSwap(TABLE, good);
    cluster.isolatedZones.clear();
    assertThat(assertOutcome(bad, SwapOutcome.ROLLED_BACK).reason()).contains("hit rate fell");
    assertThat(assertOutcome(next + 2, SwapOutcome.LIVE).buildId()).isEqualTo(good.buildId());
  }

  @Test
  void defaultRollbackCancelsAWaitingRetryAndKeepsTheLiveBuild() {
    swapTo(createSmallBuild());
    BuildDescription live = createSmallBuild();
    swapTo(live);
    createWaitingRetry();
    long rollback = cluster.requestRollback(RollbackRequest.create(TABLE)).version();
    assertThat(assertOutcome(rollback, SwapOutcome.LIVE).buildId()).isEqualTo(live.buildId());
  }

  @Test
  void retryDoesNotClearTheRejectionOfALaterPublish() {
    swapTo(createSmallBuild());
    long retry = createWaitingRetry();
    getReconciler().setFrozen(TABLE, true);
    requestPublish(TABLE, createSmallBuild());
    assertOutcome(retry, SwapOutcome.LIVE);
    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
        .hasMessageContaining("is still served");
  }

  /** Returns the number of a retry that waits for an automatic rollback. */
  private long createWaitingRetry() {

    traffic.zones.retainAll(Set.of("c"));
    cluster.isolatedZones.add("c");
    cluster.scheduler.runFor(20_000);
    long bad = cluster.startSwap(TABLE, createBadBuild());
    waitUntilActive("b", bad);
    long next = cluster.startSwap(TABLE, createLargeBuild(60));
    cluster.isolatedZones.clear();
    cluster.scheduler.runUntil(
        () -> getTableStatus().versions().getLast().version() == next + 2, MINUTE_MILLIS, 10);
    assertThat(getReconciler().getVersionStatus(TABLE, next + 2).stage())
        .isEqualTo(VersionState.RESERVED);
    return next + 2;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkWaitsForTheOnlyZoneWithTrafficUntilTheTrafficMoves(boolean isBad) {
    swapTo(createSmallBuild());
    traffic.zones.retainAll(Set.of("a"));
    cluster.scheduler.runFor(2_000);
    long version = cluster.startSwap(TABLE, isBad ? createBadBuild() : createSmallBuild());
    waitUntilActive("a", version);
    cluster.isolatedZones.add("a");
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);
    assertThat(getTableStatus().versions().getLast().outcome()).isEqualTo(SwapOutcome.PENDING);
    traffic.zones.add("b");
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions()).containsEntry("c", isBad ? version + 1 : version);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullRestartDuringTheSoakFlipsEveryZoneAndKeepsTheCheck(boolean isBad) {
    swapTo(createSmallBuild());
    setSoakTime(10 * MINUTE_MILLIS);
    BuildDescription build = createSmallBuild();
    long version = cluster.startSwap(TABLE, build);
    waitUntilActive("a", version);
    if (isBad) {
      traffic.zones.clear();
      traffic.badBuilds.add(build.buildId());
    }
    restartAllProcesses();
    cluster.scheduler.runFor(3_000);
    assertThat(getTableStatus().activeVersions().values()).containsOnly(version);
    traffic.zones.addAll(ZONES); // The callers reconnect after the servers.
    assertOutcome(version, isBad ? SwapOutcome.ROLLED_BACK : SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @CsvSource({"a, 0", "abc, 60000"})
  void serverRestartBeforeEnoughResultsRepeatsTheSoak(String restartedZones, long downtimeMillis) {
    swapTo(createSmallBuild());
    getReconciler()
        .setPolicy(TABLE, new TablePolicy(0.5, 30_000, 400, 1, 0.5, false, 5, MINUTE_MILLIS));
    traffic.zones.retainAll(Set.of("a"));
    traffic.sampledLookupCount = 1; // Four servers reach the minimum in 20 s.
    long version = cluster.startSwap(TABLE, createBadBuild());
    waitUntilActive("a", version);
    cluster.scheduler.runFor(18_000);
    List<SimulatedServer> servers =
        cluster.servers.stream().filter(server -> restartedZones.contains(server.zone)).toList();
    servers.forEach(SimulatedServer::killProcess);
    cluster.scheduler.runFor(downtimeMillis);
    servers.forEach(SimulatedServer::startProcess);
    assertOutcome(version, SwapOutcome.ROLLED_BACK);
  }

  /** The results of one zone reach the minimum in 10 s, as when an outage has split the traffic. */
  @ParameterizedTest
  @ValueSource(doubles = {10, 1000})
  void checkWaitsForEnoughLookupsAlsoIfTheyAreSplitBetweenZones(double serverLookupsPerSecond) {
    swapTo(createSmallBuild());
    traffic.zones.retainAll(Set.of("a", "b"));
    traffic.lookupsPerSecond = serverLookupsPerSecond;
    traffic.sampledLookupCount = 1;
    cluster.scheduler.runFor(1_000);
    assertOutcome(cluster.startSwap(TABLE, createBadBuild()), SwapOutcome.ROLLED_BACK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void polledKeysOfAnEarlierZoneDoNotEndTheCheck(boolean isBad) {
    traffic.zones.retainAll(Set.of("a", "c"));
    traffic.pollingZones.add("a");
    traffic.sampledLookupCount = 4;
    traffic.lookupsPerSecond = 20;
    assertVerdict(isBad);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkWaitsWhileTheHitsOfASlowSampleAccumulate(boolean isBad) {
    traffic.sampledKeyCount = 6;
    traffic.hitRate = 0.1;
    assertVerdict(isBad);
  }

  @Test
  void checkWaitsWhileASampleThatABatchHasShrunkGrowsAgain() {
    traffic.zones.retainAll(List.of("a"));
    traffic.keyCountByRound = round -> round < 10 ? 20 : Math.min(100, (round - 10) * 2 / 3 + 1);
    assertVerdict(true);
  }

  /** Each zone has 20 lookups per second, so the minimum needs the soak time in all three. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lookupsOfAllZonesCountTowardTheMinimum(boolean isBad) {
    getReconciler()
        .setPolicy(TABLE, new TablePolicy(0.5, 30_000, 1_700, 1, 0.5, false, 5, MINUTE_MILLIS));
    traffic.sampledLookupCount = 1;
    traffic.lookupsPerSecond = 5;
    assertVerdict(isBad);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01, 0.9})
  void checkEndsSoonIfNoVerdictCanFollow(double hitRate) {
    traffic.hitRate = hitRate;
    if (hitRate > 0.5) {
      traffic.pollingZones.addAll(ZONES);
    }

    long startMillis = cluster.getNowMillis();
    assertVerdict(false);
    assertThat(cluster.getNowMillis() - startMillis).isLessThan(20_000);
  }

  @Test
  void servedVersionNamesTheAutomaticRollbackThatKeepsItsBuild() {
    swapTo(createSmallBuild());
    killZone("c");
    long served = cluster.startSwap(TABLE, createSmallBuild());
    waitUntilActive("b", served);
    long bad = cluster.startSwap(TABLE, createBadBuild());

    assertThat(assertOutcome(served, SwapOutcome.SUPERSEDED).retryVersion()).isEqualTo(bad + 1);
  }

  @ParameterizedTest
  @CsvSource({"4, 1000, 0.9", "40, 20, 0.05"})
  void laterZoneIsEvaluatedAfterAnEarlierOneHasPassed(
      int lookupCount, int keyCount, double hitRate) {
    traffic.zones.retainAll(Set.of("a", "c"));
    traffic.unaffectedZones.add("a");
    traffic.sampledLookupCount = lookupCount;
    traffic.sampledKeyCount = keyCount;
    traffic.hitRate = hitRate;
    assertVerdict(true);
  }

  @Test
  void checkWaitsWhileFewKeysAmongManyLookupsAccumulate() {
    traffic.zones.retainAll(Set.of("a", "c"));
    traffic.pollingZones.add("a");
    traffic.sampledKeyCount = 1;
    assertVerdict(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionIsEvaluatedAfterTheDeadlineHasFlippedADeadZone(boolean isBad) {
    traffic.hasZonelessClients = true;
    traffic.sampledLookupCount = 4;
    swapTo(createSmallBuild());
    killZone("c");

    assertOutcome(
        cluster.startSwap(TABLE, isBad ? createBadBuild() : createSmallBuild()),
        isBad ? SwapOutcome.ROLLED_BACK : SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishWaitsWhileTheClientsOfAnUnevaluatedVersionReadItsPredecessor(boolean isFirstBad) {
    traffic.hasZonelessClients = true;
    swapTo(createSmallBuild());
    killZone("c");
    cluster.startSwap(TABLE, isFirstBad ? createBadBuild() : createSmallBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);
    cluster.scheduler.scheduleOnce(
        MINUTE_MILLIS, () -> getServersOfZone("c").forEach(SimulatedServer::startProcess));

    assertOutcome(cluster.startSwap(TABLE, createBadBuild()), SwapOutcome.ROLLED_BACK);
  }

  @Test
  void publishAfterARollbackInAZoneOutageIsEvaluatedWhenItsClientsArrive() {
    traffic.hasZonelessClients = true;
    traffic.sampledLookupCount = 4;
    swapTo(createSmallBuild());
    killZone("c");
    waitUntilActive("b", cluster.startSwap(TABLE, createSmallBuild()));
    waitUntilActive("b", cluster.requestRollback(RollbackRequest.create(TABLE)).version());
    long bad = cluster.startSwap(TABLE, createBadBuild());
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);

    getServersOfZone("c").forEach(SimulatedServer::startProcess);

    assertOutcome(bad, SwapOutcome.ROLLED_BACK);
  }

  @Test
  void versionIsEvaluatedAfterADeadZoneHasBeenDecommissioned() {
    traffic.hasZonelessClients = true;
    swapTo(createSmallBuild());
    killZone("c");
    long bad = cluster.startSwap(TABLE, createBadBuild());
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);

    getServersOfZone("c").forEach(server -> getReconciler().decommissionServer(server.id));

    assertOutcome(bad, SwapOutcome.ROLLED_BACK);
  }

  @Test
  void newLeaderEvaluatesTheClientsOfAZoneThatTheDeadlineFlips() {
    traffic.hasZonelessClients = true;
    traffic.sampledLookupCount = 4;
    swapTo(createSmallBuild());
    killZone("c");
    long bad = cluster.startSwap(TABLE, createBadBuild());
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);

    cluster.electLeader();

    assertOutcome(bad, SwapOutcome.ROLLED_BACK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishInAZoneOutageDoesNotWaitIfItIsForcedOrNoVerdictCanFollow(boolean isForced) {
    traffic.pollingZones.addAll(ZONES);
    traffic.hasZonelessClients = isForced;
    swapTo(createSmallBuild());
    killZone("c");
    long version = cluster.startSwap(TABLE, createSmallBuild());
    cluster.scheduler.scheduleRepeatedly(
        () -> 10,
        () ->
            getServersOfZone("a").forEach(server -> server.lookupRates.put(version - 1, 1_000.0)));
    cluster.scheduler.runFor(MINUTE_MILLIS);
    long startMillis = cluster.getNowMillis();

    cluster.publishBuild(
        new PublishRequest(TABLE, createSmallBuild().buildId(), isForced, "next", null));

    assertThat(cluster.getNowMillis() - startMillis).isLessThan(MINUTE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defaultRollbackSkipsAVersionThatNoClientRead(boolean isSuperseded) {
    traffic.hasZonelessClients = true;
    BuildDescription good = createSmallBuild();
    swapTo(good);
    killZone("c");
    cluster.startSwap(TABLE, createBadBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);
    cluster.publishBuild(
        new PublishRequest(TABLE, createLargeBuild(30).buildId(), true, "next", null));
    cluster.scheduler.runFor(isSuperseded ? 3 * MINUTE_MILLIS : 1_000);

    assertThat(cluster.requestRollback(RollbackRequest.create(TABLE)).buildId())
        .isEqualTo(good.buildId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defaultRollbackChoosesAVersionThatPassedItsCheckInAZoneOutage(boolean isRestored) {
    swapTo(createSmallBuild());
    killZone("c");
    BuildDescription checked = createSmallBuild();
    long version = cluster.startSwap(TABLE, checked);
    waitUntilActive("b", version);
    cluster.startSwap(TABLE, createSmallBuild());
    assertOutcome(version, SwapOutcome.SUPERSEDED);
    if (isRestored) {
      cluster.restoreFromWitnesses();
    } else {
      cluster.electLeader();
    }
    cluster.scheduler.runFor(20_000);

    assertThat(cluster.requestRollback(RollbackRequest.create(TABLE)).buildId())
        .isEqualTo(checked.buildId());
  }

  @Test
  void swapThatARestoreRepeatsInAZoneOutageIsEvaluated() {
    traffic.hasZonelessClients = true;
    traffic.sampledLookupCount = 4;
    swapTo(createSmallBuild());
    killZone("c");
    BuildDescription bad = createBadBuild();
    waitUntilActive("b", cluster.startSwap(TABLE, bad));
    cluster.scheduler.runFor(2_000);

    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(35 * MINUTE_MILLIS);

    assertThat(getTableStatus().versions().getLast().buildId()).isNotEqualTo(bad.buildId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackThatARestoreRepeatsIsNotEvaluated(boolean isReleased) {
    cluster.blobStore.hasOnlyReleasedRecords = isReleased;
    BuildDescription target = createBadBuild();
    swapTo(target);
    swapTo(createSmallBuild());
    getServersOfZone("c").forEach(SimulatedServer::killProcess);
    checker.recordUncertainty("c", cluster.getNowMillis());
    waitUntilActive("b", cluster.requestRollback(RollbackRequest.create(TABLE)).version());
    cluster.scheduler.runFor(500);

    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(35 * MINUTE_MILLIS);

    assertThat(getTableStatus().versions().getLast().buildId()).isEqualTo(target.buildId());
  }

  @Test
  void forcedPublishOfAnotherTableWaitsForTheCheckOfTheBuildThatItCarries() {
    traffic.hasZonelessClients = true;
    getReconciler().createDataset(new DatasetDefinition("pair", List.of(TABLE, "other")));
    swapTo(createSmallBuild());
    killZone("c");
    long bad = cluster.startSwap(TABLE, createBadBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);

    PublishResult result =
        cluster.requestPublish(
            new DatasetPublishRequest(
                "pair",
                new TreeMap<>(Map.of("other", createSmallBuild().buildId())),
                true,
                "forced",
                null,
                bad,
                false));

    assertThat(result.state()).as("%s", result).isEqualTo(PublishResult.State.WAITING);
  }

  @Test
  void pauseInTheLookupsAdmitsNoPublishBehindAnUnevaluatedVersion() {
    traffic.hasZonelessClients = true;
    swapTo(createSmallBuild());
    killZone("c");
    cluster.startSwap(TABLE, createBadBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);

    traffic.zones.clear();
    cluster.scheduler.runFor(10_000);

    assertThat(requestPublish(TABLE, createSmallBuild()).state())
        .isEqualTo(PublishResult.State.WAITING);
  }

  @Test
  void restoreKeepsTheBaselineOfAnUnevaluatedVersion() {
    BuildDescription bad = createBadBuild();
    publishTwiceInAnIdleZoneOutage(bad);

    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(MINUTE_MILLIS);
    traffic.zones.addAll(ZONES);
    getServersOfZone("c").forEach(SimulatedServer::startProcess);
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);

    assertThat(getTableStatus().versions().getLast().buildId()).isNotEqualTo(bad.buildId());
  }

  @Test
  @ExpectedToFail("A baseline stays active, and only a retained version can be evicted")
  void baselineYieldsItsSpaceToAForcedPublish() {
    publishTwiceInAnIdleZoneOutage(createSmallBuild());
    cluster.servers.forEach(
        server -> server.disk.capacityBytes = server.disk.getUsedBytes() * 7 / 6);
    cluster.scheduler.runFor(3_000);
    long startMillis = cluster.getNowMillis();

    PublishResult result =
        cluster.publishBuild(
            new PublishRequest(TABLE, createSmallBuild().buildId(), true, "forced", null));

    assertThat(result.state()).isEqualTo(PublishResult.State.PUBLISHED);
    assertThat(cluster.getNowMillis() - startMillis).isLessThan(MINUTE_MILLIS);
  }

  private void publishTwiceInAnIdleZoneOutage(BuildDescription second) {
    traffic.hasZonelessClients = true;
    traffic.zones.clear();
    swapTo(createSmallBuild());
    killZone("c");
    waitUntilActive("b", cluster.startSwap(TABLE, createSmallBuild()));
    waitUntilActive("b", cluster.startSwap(TABLE, second));
    cluster.scheduler.runFor(10_000);
  }

  @Test
  @ExpectedToFail("A flip would take the zone's replicas of the right build out of service")
  void rollbackDoesNotWaitForADeadZoneThatNeverHadTheCancelledVersion() {
    swapTo(createSmallBuild());
    killZone("c");
    waitUntilActive("b", cluster.startSwap(TABLE, createSmallBuild()));
    long startMillis = cluster.getNowMillis();

    assertThat(rollBack(null).reason()).contains("zone c was unreachable");
    assertThat(cluster.getNowMillis() - startMillis).isLessThan(MINUTE_MILLIS);
  }

  private void assertVerdict(boolean isBad) {
    swapTo(createSmallBuild());
    cluster.scheduler.runFor(1_000);
    assertOutcome(
        cluster.startSwap(TABLE, isBad ? createBadBuild() : createSmallBuild()),
        isBad ? SwapOutcome.ROLLED_BACK : SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void rollbackThatMissesItsDeadlineRestoresTheLastFullyLiveBuild(int soakMinutes) {
    BuildDescription first = createSmallBuild();
    swapTo(first);
    swapTo(createSmallBuild());
    BuildDescription live = createSmallBuild();
    swapTo(live);
    setSoakTime(25 * MINUTE_MILLIS);
    long cancelled = cluster.startSwap(TABLE, createSmallBuild());
    waitUntilActive("a", cancelled);
    cluster.scheduler.runFor(5_000 + soakMinutes * MINUTE_MILLIS);
    cluster.blobStore.corruptBuilds.add(first.buildId());
    long rollback = cluster.requestRollback(new RollbackRequest(TABLE, 1L, "rollback")).version();
    assertOutcome(rollback, SwapOutcome.ROLLED_BACK);
    assertThat(assertOutcome(rollback + 1, SwapOutcome.LIVE).buildId()).isEqualTo(live.buildId());
    assertThat(getReconciler().getVersionStatus(TABLE, cancelled).timings().activatedAtMillis())
        .containsOnlyKeys("a");
  }

  @Test
  void failedSwapDoesNotExposeTheRollbackTargetToRetention() {
    BuildDescription target = createSmallBuild();
    swapTo(target);
    swapTo(createSmallBuild());
    getReconciler()
        .setPolicy(TABLE, new TablePolicy(0.5, 3_000, 200, 1, 0.5, false, 1, MINUTE_MILLIS));
    limitDisks(1_000_000);
    long bad = cluster.startSwap(TABLE, createBadBuild(createBuildThatEvicts()));
    assertThat(getTableStatus().versions().getFirst().stage()).isEqualTo(VersionState.REMOVED);
    assertThat(getReconciler().getBuildsToKeep(TABLE)).contains(target.buildId());
    assertOutcome(bad, SwapOutcome.ROLLED_BACK);
    assertOutcome(bad + 1, SwapOutcome.LIVE);
    assertThat(getReconciler().getRollbackBuildsToLoad(RollbackRequest.create(TABLE)))
        .containsValue(target.buildId());
  }

  /** Fits beside one small build, and not beside two. */
  private BuildDescription createBuildThatEvicts() {
    return cluster.blobStore.addBuild(
        new BuildDescription(
            new BuildId(1), 0, 1, 1_000, 0, "key", List.of("value"), List.of(997_000L, 997_000L)));
  }

  private BuildDescription createBadBuild() {
    return createBadBuild(createSmallBuild());
  }

  private BuildDescription createBadBuild(BuildDescription build) {
    traffic.badBuilds.add(build.buildId());
    return build;
  }

  private void setSoakTime(long soakMillis) {
    getReconciler()
        .setPolicy(TABLE, new TablePolicy(0.5, soakMillis, 200, 1, 0.5, false, 5, MINUTE_MILLIS));
  }
}

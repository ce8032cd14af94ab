package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.SwapBlocker;
import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.SwapStall;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.WorstLatency;
import io.flipstore.adminapi.status.ZoneStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Checks what the status says of faults against what then happens. */
class StatusScenarioTest extends ScenarioFixture {
  @Test
  void swapWithoutBlobStoreIsStalledUntilThePredictedRollback() {
    swapTo(createSmallBuild());
    long version = cluster.startSwap(TABLE, createLargeBuild(60));
    cluster.blobStore.isDown = true;
    assertStallEndsAsPredicted(
        version,
        "no download progress in zone a, b, c",
        SwapStall.Action.AUTOMATIC_ROLLBACK,
        SwapOutcome.ROLLED_BACK);
    assertThat(getTableStatus().swapFailure())
        .startsWith("version 2 was rolled back: it was not downloaded");
  }

  @Test
  void firstVersionWithCorruptFileIsStalledUntilThePredictedRejection() {
    long version = cluster.startSwap(TABLE, createCorruptBuild());
    assertStallEndsAsPredicted(
        version, "no download progress", SwapStall.Action.REJECTION, SwapOutcome.REJECTED);
    assertThat(getTableStatus().swapFailure()).startsWith("version 1 was rejected");
  }

  @Test
  void swapWithDeadZoneIsStalledUntilThePredictedFlip() {
    swapTo(createSmallBuild());
    getServersOfZone("c").forEach(SimulatedServer::killProcess);
    cluster.scheduler.runFor(10 * MINUTE_MILLIS);
    long version = cluster.startSwap(TABLE, createSmallBuild());
    assertStallEndsAsPredicted(
        version, "zone c is unreachable", SwapStall.Action.FORCED_FLIP, SwapOutcome.LIVE);
  }

  @Test
  void overlappingSwapsWithADeadServerAreNeverStalled() {
    swapTo(createSmallBuild());
    cluster.servers.getFirst().killProcess();
    cluster.startSwap("other", createLargeBuild(60));
    long version = cluster.startSwap(TABLE, createLargeBuild(60));
    VersionStatus status;
    do {
      cluster.scheduler.runFor(200);
      status = getReconciler().getVersionStatus(TABLE, version);
      assertThat(status.stall()).isNull();
    } while (status.outcome() == SwapOutcome.PENDING);
    assertThat(status.outcome()).isEqualTo(SwapOutcome.LIVE);
  }

  @Test
  void eventsAndSwapLatencySurviveALeaderChange() {
    swapTo(createSmallBuild());
    SwapLatency latency = new SwapLatency(null, new WorstLatency(3_000, 36_000, "b", 7));
    getReconciler().setSwapLatency(TABLE, 1, latency);
    cluster.scheduler.runFor(1_000);
    List<ClusterEvent> events = getReconciler().getStatus().events();

    cluster.electLeader();
    swapTo(createSmallBuild());

    assertThat(getReconciler().getStatus().events())
        .containsSequence(events)
        .extracting(ClusterEvent::sequence)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(getReconciler().getVersionStatus(TABLE, 1).latency()).isEqualTo(latency);
  }

  @Test
  void estimateHoldsAfterAPausedServerResumes() {
    swapTo(createSmallBuild());
    cluster.servers.forEach(server -> server.downloadRateFactor = 0.1);
    long version = cluster.startSwap(TABLE, createLargeBuild(3));
    cluster.scheduler.runFor(5_000);
    getServersOfZone("c")
        .forEach(server -> server.pauseEndMillis = cluster.getNowMillis() + 70_000);
    cluster.scheduler.runFor(72_000);

    Map<Long, Long> estimatesByTime = new TreeMap<>();
    while (estimatesByTime.size() < 20) {
      cluster.scheduler.runFor(1_000);
      VersionStatus status = getReconciler().getVersionStatus(TABLE, version);
      assertThat(status.outcome()).isEqualTo(SwapOutcome.PENDING);
      if (status.stall() == null) {
        estimatesByTime.put(cluster.getNowMillis(), status.timings().estimatedRemainingMillis());
      }
    }

    assertOutcome(version, SwapOutcome.LIVE);
    estimatesByTime.forEach((timeMillis, estimateMillis) ->
        assertThat(estimateMillis)
            .isCloseTo(cluster.getNowMillis() - timeMillis, withinPercentage(20)));
  }

  @Test
  void newLeaderReportsNoFaultOfServersThatAreReconnecting() {
    swapTo(createSmallBuild());
    long version = cluster.startSwap(TABLE, createLargeBuild(60));
    cluster.scheduler.runFor(1_000);
    cluster.servers.forEach(server -> server.dropsRequests = true);
    cluster.electLeader();
    cluster.scheduler.runFor(1_000);

    ClusterStatus status = getReconciler().getStatus();
    assertThat(status.isRepairSuspended()).isFalse();
    assertThat(status.zones()).extracting(ZoneStatus::awaitedServerCount).containsExactly(4, 4, 4);
    assertThat(getReconciler().getVersionStatus(TABLE, version).blockers())
        .isNotEmpty()
        .noneMatch(SwapBlocker::isFaulty);

    cluster.servers.forEach(server -> server.dropsRequests = false);
    cluster.scheduler.runFor(10_000);
    status = getReconciler().getStatus();
    assertThat(status.zones())
        .allMatch(zone -> zone.awaitedServerCount() == 0 && zone.isReachable());
    assertThat(status.events()).noneMatch(event -> event.isWarning() || event.isRecovery());
  }

  @Test
  void outageThatSpansALeaderChangeEndsWithRecoveryEvents() {
    cluster.servers.forEach(server -> server.dropsRequests = true);
    cluster.electLeader();
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getReconciler().getStatus().isRepairSuspended()).isTrue();
    assertThat(getReconciler().getStatus().zones())
        .allMatch(zone -> zone.awaitedServerCount() == 0 && !zone.isReachable());

    cluster.servers.forEach(server -> server.dropsRequests = false);
    cluster.scheduler.runFor(10_000);

    assertThat(getReconciler().getStatus().events())
        .filteredOn(ClusterEvent::isRecovery)
        .extracting(ClusterEvent::message)
        .contains(
            "Zone a is reachable again", "Zone b is reachable again", "Zone c is reachable again")
        .anyMatch(message -> message.startsWith("The leader resumes repair"));
  }

  @Test
  void stagedBuildNamesTheZoneThatLacksIt() {
    swapTo(createSmallBuild());
    getServersOfZone("c").forEach(SimulatedServer::killProcess);
    cluster.scheduler.runFor(MINUTE_MILLIS);

    getReconciler().stageBuild(TABLE, createSmallBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(getTableStatus().stagedBuild().isReady()).isTrue();
    assertThat(getTableStatus().stagedBuild().incompleteZones()).containsExactly("c");
  }

  @Test
  void reasonOfARolledBackVersionNamesTheRollback() {
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());

    rollBack(null);

    assertThat(getReconciler().getVersionStatus(TABLE, 2).replacement().reason())
        .contains("was rolled back", "version 3");
  }

  private void assertStallEndsAsPredicted(
      long version,
      String expectedReason,
      SwapStall.Action expectedAction,
      SwapOutcome expectedOutcome) {
    cluster.scheduler.runFor(15_000);
    VersionStatus status = getReconciler().getVersionStatus(TABLE, version);
    assertThat(status.timings().estimatedRemainingMillis()).isNull();
    assertThat(status.stall().reason()).contains(expectedReason);
    assertThat(status.stall().action()).isEqualTo(expectedAction);
    long predictedMillis = cluster.getNowMillis() + status.stall().actionRemainingMillis();
    assertOutcome(version, expectedOutcome);
    assertThat(cluster.getNowMillis() - predictedMillis).isBetween(0L, 3_000L);
  }
}

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.SwapStall;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.WorstLatency;
import java.util.List;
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
        .startsWith("version 2 was rolled back: it was not staged");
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

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TableRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge refuses after a failed publish, whatever an earlier request does afterwards. */
class PublishOrderScenarioTest extends ScenarioFixture {
  private BuildDescription liveBuild;

  @BeforeEach
  void publishFirstBuild() {
    liveBuild = createSmallBuild();
    swapTo(liveBuild);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "election", "restore"})
  void repeatedRequestKeepsALaterRejection(String fault) {
    BuildDescription earlier = createSmallBuild();
    recordSlowCheck(earlier);
    publishEmptyBuild();
    cluster.scheduler.runFor(1_000);
    if (fault.equals("election")) {
      cluster.electLeader();
    } else if (fault.equals("restore")) {
      cluster.restoreFromWitnesses();
    }
    cluster.scheduler.runFor(MINUTE_MILLIS);

    publishUntilLive(earlier);

    assertPurgeIsRefused();
    publishUntilLive(createSmallBuild());
    getReconciler().purgeTable(TABLE, false);
  }

  @Test
  void commitOfAReservedVersionKeepsALaterRejection() {
    long version = requestPublish(TABLE, createSmallBuild()).version();
    publishEmptyBuild();

    assertOutcome(version, SwapOutcome.LIVE);

    assertPurgeIsRefused();
  }

  @Test
  void rejectedCopyOfAnEarlierRequestKeepsALaterRejection() {
    BuildDescription earlier = createSmallBuild();
    getReconciler().setFrozen(TABLE, true);
    requestPublish(TABLE, earlier);
    requestPublish(TABLE, createSmallBuild());
    requestPublish(TABLE, earlier);
    getReconciler().setFrozen(TABLE, false);

    publishUntilLive(earlier);

    assertPurgeIsRefused();
  }

  @Test
  void repeatedRequestKeepsALaterUnfinishedPublish() {
    BuildDescription earlier = createSmallBuild();
    recordSlowCheck(earlier);
    recordSlowCheck(createSmallBuild());

    publishUntilLive(earlier);

    assertPurgeIsRefused();
  }

  @Test
  void repeatedRequestKeepsALaterFailedSwap() {
    BuildDescription earlier = createSmallBuild();
    recordSlowCheck(earlier);
    assertOutcome(cluster.startSwap(TABLE, createCorruptBuild()), SwapOutcome.ROLLED_BACK);

    publishUntilLive(earlier);

    assertPurgeIsRefused();
  }

  @Test
  void rejectionDuringALaterSwapDoesNotHideItsFailure() {
    BuildDescription earlier = createSmallBuild();
    recordSlowCheck(earlier);
    long version = cluster.startSwap(TABLE, createCorruptBuild());
    getReconciler().recordRejection(createRequest(earlier).toDatasetRequest(), "it is older");
    assertOutcome(version, SwapOutcome.ROLLED_BACK);

    publishUntilLive(earlier);

    assertPurgeIsRefused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unfinishedPublishReplacesAnEarlierFailureAcrossAnElection(boolean isFailedSwap) {
    BuildDescription earlier = isFailedSwap ? createLargeBuild(30) : createSmallBuild();
    if (isFailedSwap) {
      cluster.startSwap(TABLE, earlier);
      rollBack(1L);
    } else {
      getReconciler().recordRejection(createRequest(earlier).toDatasetRequest(), "it is frozen");
    }
    cluster.scheduler.runFor(1_000);
    cluster.electLeader();
    assertThat(requestPublish(TABLE, createSmallBuild()).state())
        .isEqualTo(PublishResult.State.WAITING);
    cluster.scheduler.runFor(1_000);
    cluster.electLeader();
    cluster.scheduler.runFor(MINUTE_MILLIS);

    publishForcedUntilLive(earlier);

    assertPurgeIsRefused();
    publishUntilLive(createSmallBuild());
    assertThat(getReconciler().purgeTable(TABLE, false)).contains(earlier.buildId());
  }

  @Test
  void rejectionOfTheLiveBuildAfterAnUpgradeDoesNotHideAFailedSwap() {
    electLeaderWithoutRequestOrder();
    long version = cluster.startSwap(TABLE, createCorruptBuild());
    getReconciler().recordRejection(createRequest(liveBuild).toDatasetRequest(), "it is older");

    assertOutcome(version, SwapOutcome.ROLLED_BACK);

    assertPurgeIsRefused();
    publishUntilLive(createSmallBuild());
    assertThat(getReconciler().purgeTable(TABLE, false)).contains(liveBuild.buildId());
  }

  @Test
  void forcedEarlierPublishThatSupersedesALaterSwapIsAFailureOfThatSwap() {
    BuildDescription earlier = createSmallBuild();
    recordSlowCheck(earlier);
    BuildDescription later = createLargeBuild(30);
    long version = cluster.startSwap(TABLE, later);

    publishForcedUntilLive(earlier);

    assertOutcome(version, SwapOutcome.SUPERSEDED);
    assertPurgeIsRefused();
    publishForcedUntilLive(later);
    assertThat(getReconciler().purgeTable(TABLE, false)).contains(earlier.buildId());
  }

  @Test
  void laterPublishThatSupersedesASwapLeavesNoFailure() {
    BuildDescription earlier = createLargeBuild(30);
    long version = cluster.startSwap(TABLE, earlier);

    publishForcedUntilLive(createSmallBuild());

    assertOutcome(version, SwapOutcome.SUPERSEDED);
    assertThat(getReconciler().purgeTable(TABLE, false)).contains(earlier.buildId());
  }

  @Test
  void newVersionOfTheLiveBuildKeepsARejection() {
    publishEmptyBuild();

    // After eight keys, a publish of the live build needs a version of its own.
    for (int run = 0; run < 10; run++) {
      assertOutcome(cluster.startSwap(TABLE, liveBuild), SwapOutcome.LIVE);
    }

    assertPurgeIsRefused();
  }

  @Test
  void rerunWithANewKeyKeepsALaterRejection() {
    BuildDescription earlier = createSmallBuild();
    recordSlowCheck(earlier);
    publishEmptyBuild();

    swapTo(earlier);

    assertPurgeIsRefused();
  }

  @Test
  void retryOfTheLastRequestClearsItsRejection() {
    publishEmptyBuild();
    BuildDescription build = createSmallBuild();
    getReconciler().setFrozen(TABLE, true);
    requestPublish(TABLE, build);
    getReconciler().setFrozen(TABLE, false);

    publishUntilLive(build);

    assertThat(getReconciler().purgeTable(TABLE, false)).containsExactly(liveBuild.buildId());
  }

  @Test
  void overlappingRequestsThatSucceedLeaveNoFailure() {
    publishEmptyBuild();
    List<BuildDescription> builds = List.of(createSmallBuild(), createSmallBuild());
    builds.forEach(this::recordSlowCheck);

    builds.reversed().forEach(this::publishUntilLive);

    assertThat(getReconciler().purgeTable(TABLE, false)).hasSize(2);
  }

  @Test
  void laterRequestForTheSameBuildIsNoFailure() {
    BuildDescription build = createSmallBuild();
    recordSlowCheck(build);
    getReconciler()
        .recordUnfinishedPublish(PublishRequest.create(TABLE, build.buildId()).toDatasetRequest());

    publishUntilLive(build);

    assertThat(getReconciler().getState().tables().getFirst().lastRejection()).isNull();
  }

  @Test
  void forcedPublishOfTheLiveBuildAfterAnUpgradeIsAFailureOfTheSwapThatItSupersedes() {
    electLeaderWithoutRequestOrder();
    long version = cluster.startSwap(TABLE, createLargeBuild(30));

    publishForcedUntilLive(liveBuild);

    assertOutcome(version, SwapOutcome.SUPERSEDED);
    assertPurgeIsRefused();
  }

  /** Release 0.3.0 does not store {@code requestedBuildIds}. */
  private void electLeaderWithoutRequestOrder() {
    cluster.scheduler.runFor(1_000);
    ClusterState state = cluster.committedState;
    TableRecord table = state.tables().getFirst();
    TableRecord releasedTable =
        new TableRecord(
            table.name(),
            table.highestVersion(),
            table.isFrozen(),
            table.isDropped(),
            table.policy(),
            table.activeVersions(),
            table.versions());
    cluster.committedState =
        new ClusterState(
            state.servers(),
            List.of(releasedTable),
            state.placements(),
            state.events(),
            state.control());
    cluster.electLeader();
    cluster.scheduler.runFor(MINUTE_MILLIS);
  }

  private void recordSlowCheck(BuildDescription build) {
    getReconciler().recordUnfinishedPublish(createRequest(build).toDatasetRequest());
  }

  private void publishUntilLive(BuildDescription build) {
    assertOutcome(cluster.publishBuild(createRequest(build)).version(), SwapOutcome.LIVE);
  }

  private void publishForcedUntilLive(BuildDescription build) {
    PublishRequest request =
        new PublishRequest(TABLE, build.buildId(), true, cluster.createIdempotencyKey(), null);
    assertOutcome(cluster.publishBuild(request).version(), SwapOutcome.LIVE);
  }

  /** Uses the key of {@link #requestPublish}. */
  private static PublishRequest createRequest(BuildDescription build) {
    return new PublishRequest(TABLE, build.buildId(), false, build.buildId().toString(), null);
  }

  private void publishEmptyBuild() {
    BuildDescription empty =
        cluster.blobStore.addBuild(
            new BuildDescription(
                new BuildId(7), 0, 1, 0, 0, "key", List.of("value"), List.of(100L)));
    assertThat(requestPublish(TABLE, empty).state()).isEqualTo(PublishResult.State.REJECTED);
  }

  private void assertPurgeIsRefused() {
    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
        .hasMessageContaining("is still served");
  }
}

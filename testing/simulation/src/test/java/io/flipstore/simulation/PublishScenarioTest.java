package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.PublishResult.State;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.runtime.Json;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublishScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @CsvSource({
    "0, key, value, empty",
    "499, key, value, fell from 1000 in version 1 to 499",
    "1000, id, value, key column changed",
    "1000, key, score, value columns changed"
  })
  void buildThatFailsChecksIsRefusedUnlessForced(
      long recordCount, String keyColumn, String valueColumn, String expectedReason) {

    swapTo(createSmallBuild());
    BuildId buildId =
        cluster
            .blobStore
            .addBuild(
                new BuildDescription(
                    new BuildId(7),
                    0,
                    1,
                    recordCount,
                    0,
                    keyColumn,
                    List.of(valueColumn),
                    List.of(100L)))
            .buildId();

    PublishResult result =
        cluster.publishBuild(new PublishRequest(TABLE, buildId, false, "second", null));

    assertThat(result.state()).isEqualTo(State.REJECTED);
    assertThat(result.reason()).contains(expectedReason);
    assertThat(
            cluster
                .publishBuild(new PublishRequest(TABLE, buildId, true, "second", null))
                .version())
        .isEqualTo(2);
  }

  @Test
  void olderDataTimeIsRefusedEvenIfForced() {
    cluster.publishBuild(
        new PublishRequest(TABLE, createSmallBuild().buildId(), false, "first", 1_000L));

    PublishResult result =
        cluster.publishBuild(
            new PublishRequest(TABLE, createSmallBuild().buildId(), true, "backfill", 999L));

    assertThat(result.state()).isEqualTo(State.REJECTED);
    assertThat(result.reason()).contains("the data time of version 1");
  }

  @Test
  void unreadableFormatIsRefusedEvenIfForced() {
    BuildDescription build =
        new BuildDescription(new BuildId(7), 0, 2, 10, 0, "key", List.of("value"), List.of(100L));

    assertThat(
            cluster
                .publishBuild(
                    new PublishRequest(
                        TABLE, cluster.blobStore.addBuild(build).buildId(), true, "key", null))
                .reason())
        .contains("format version 2");
  }

  @Test
  void retriedRequestMakesOneVersionAcrossAFailover() {
    BuildId first = createSmallBuild().buildId();
    cluster.publishBuild(new PublishRequest(TABLE, first, false, "run-1", null));
    assertOutcome(1, SwapOutcome.LIVE);
    cluster.electLeader();

    assertThat(
            cluster
                .publishBuild(
                    new PublishRequest(TABLE, createSmallBuild().buildId(), false, "run-1", null))
                .buildId())
        .isEqualTo(first);
    assertThat(cluster.publishBuild(PublishRequest.create(TABLE, first)).version()).isEqualTo(1);
    assertThat(getTableStatus().versions()).hasSize(1);
  }

  @Test
  void publishWaitsForBandwidthAndIsRefusedIfItCanNeverFit() {
    assertThat(requestPublish("huge", createLargeBuild(900)).state()).isEqualTo(State.REJECTED);
    cluster.startSwap("first", createLargeBuild(380));
    BuildDescription second = createLargeBuild(380);

    assertThat(requestPublish("second", second).reason()).contains("waiting for bandwidth");
    assertThat(getReconciler().getStatus().waitingPublishes()).hasSize(1);
    assertThat(requestPublish("small", createSmallBuild()).state()).isEqualTo(State.RESERVED);
    assertThat(
            cluster.scheduler.runUntil(
                () -> requestPublish("second", second).state() == State.PUBLISHED,
                4 * MINUTE_MILLIS,
                1_000))
        .isTrue();
  }

  @Test
  void retainedFilesAreEvictedForSpaceButLiveFilesAreNot() {
    swapTo(createLargeBuild(2));
    cluster.servers.forEach(
        server -> server.disk.capacityBytes = server.disk.getUsedBytes() * 5 / 2);
    swapTo(createLargeBuild(2));

    assertThat(requestPublish(TABLE, createLargeBuild(4)).reason())
        .contains("not enough disk space");
    assertThat(getReconciler().getVersionStatus(TABLE, 1).stage()).isEqualTo(VersionState.RETAINED);

    cluster.startSwap(TABLE, createLargeBuild(2));
    assertThat(getReconciler().getVersionStatus(TABLE, 1).stage()).isEqualTo(VersionState.REMOVED);
    assertOutcome(3, SwapOutcome.LIVE);
  }

  @Test
  void newerPublishSupersedesOnlyIfItMeetsTheOlderDeadline() {
    swapTo(createSmallBuild());
    cluster.startSwap(TABLE, createCorruptBuild());
    cluster.scheduler.runFor(3 * MINUTE_MILLIS);

    assertThat(requestPublish(TABLE, createLargeBuild(680)).reason())
        .contains("waiting for the swap to version 2");
    swapTo(createSmallBuild());

    assertOutcome(2, SwapOutcome.SUPERSEDED);
  }

  @Test
  void rollbackNeedsNeitherDownloadNorBlobStore() {
    BuildDescription first = createLargeBuild(2);
    swapTo(first);
    swapTo(createSmallBuild());
    cluster.blobStore.isDown = true;
    long downloadedBytes = cluster.getDownloadedBytes();

    assertThat(rollBack(null).buildId()).isEqualTo(first.buildId());

    assertThat(cluster.getDownloadedBytes()).isEqualTo(downloadedBytes);
    assertThat(getReconciler().getUnwrittenPublishRecords())
        .extracting(record -> record.publication().version())
        .containsExactly(3L);
  }

  @Test
  void repeatedRollbackNeverReturnsToABuildThatItLeft() {
    List<BuildDescription> builds =
        List.of(createSmallBuild(), createSmallBuild(), createSmallBuild());
    builds.forEach(this::swapTo);

    assertThat(rollBack(null).buildId()).isEqualTo(builds.get(1).buildId());
    assertThat(rollBack(null).buildId()).isEqualTo(builds.get(0).buildId());
    assertThatThrownBy(() -> rollBack(null)).hasMessageContaining("no earlier build");
    assertThat(rollBack(3L).buildId()).isEqualTo(builds.get(2).buildId());
  }

  @Test
  void freezeBlocksPublishesButNotRollbacks() {
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    getReconciler().setFrozen(TABLE, true);

    assertThat(requestPublish(TABLE, createSmallBuild()).reason()).contains("frozen");
    rollBack(null);

    getReconciler().setFrozen(TABLE, false);
    swapTo(createSmallBuild());
  }

  @Test
  void dropDeletesFilesAndKeepsTheNumbering() {
    swapTo(createSmallBuild());

    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(2_000);

    assertThat(cluster.servers).allMatch(server -> server.disk.getUsedBytes() == 0);
    assertThat(cluster.startSwap(TABLE, createSmallBuild())).isEqualTo(2);
  }

  @Test
  void retentionKeepsTheRollbackTargetAndPurgeDoesNot() {
    getReconciler().setPolicy(TABLE, new TablePolicy(0.5, 0, 200, 1, 0, false, 0, 0));
    List<BuildId> builds =
        Stream.generate(this::createSmallBuild).limit(3).map(BuildDescription::buildId).toList();
    builds.forEach(buildId -> swapTo(cluster.blobStore.builds.get(buildId)));
    assertThat(getReconciler().getExpiredBuilds().get(TABLE)).containsExactly(builds.get(0));
    SimulatedServer isolated = cluster.servers.getFirst();
    isolated.dropsRequests = true;
    cluster.scheduler.runFor(1_000);

    assertThat(getReconciler().purgeTable(TABLE, /* isForced= */ false))
        .isEqualTo(builds.subList(0, 2));
    cluster.scheduler.runFor(2_000);

    assertThat(getReconciler().getBuildsToKeep(TABLE)).containsExactly(builds.get(2));
    assertThat(getTableStatus().purgePendingServerIds()).containsExactly(isolated.id);
    assertThatThrownBy(() -> rollBack(null)).hasMessageContaining("purged");
    assertThat(cluster.publishBuild(PublishRequest.create(TABLE, builds.get(1))).reason())
        .contains("purged");
  }

  @Test
  void purgeRefusesFromFailedSwapUntilLaterPublishIsLive() {
    swapTo(createSmallBuild());
    BuildDescription failed = createCorruptBuild();
    assertOutcome(cluster.startSwap(TABLE, failed), SwapOutcome.ROLLED_BACK);
    assertPurgeRefused(failed);
    assertOutcome(3, SwapOutcome.LIVE);
    assertPurgeRefused(failed);
    assertThat(getReconciler().getBuildsToKeep(TABLE)).contains(failed.buildId());

    swapTo(createSmallBuild());

    assertThat(getReconciler().purgeTable(TABLE, /* isForced= */ false)).hasSize(2);
  }

  @Test
  void purgeRefusesAfterPublishThatWasAbandonedWhileItWaited() {
    swapTo(createSmallBuild());
    cluster.electLeader();
    BuildDescription abandoned = createSmallBuild();
    assertThat(requestPublish(TABLE, abandoned).state()).isEqualTo(PublishResult.State.WAITING);

    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertPurgeRefused(abandoned);
  }

  private void assertPurgeRefused(BuildDescription failed) {
    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, /* isForced= */ false))
        .hasMessageContaining("the publish of build " + failed.buildId() + " failed");
  }

  @Test
  void stateStaysBoundedAndRewritesOnlyWhatChanged() {
    cluster.waitForOutcome("other", cluster.startSwap("other", createSmallBuild()));
    ClusterState before = cluster.committedState;

    IntStream.range(0, 260).forEach(_ -> swapTo(createSmallBuild()));

    ClusterState after = cluster.committedState;
    assertThat(after.tables().getFirst().versions()).hasSize(250);
    assertThat(after.placements())
        .hasSize(3)
        .anySatisfy(placement -> assertThat(placement).isSameAs(before.placements().getFirst()));
    assertThat(after.tables().getLast()).isSameAs(before.tables().getLast());
    assertThat(after.servers()).isSameAs(before.servers());
    assertThat(Json.MAPPER.convertValue(Json.MAPPER.valueToTree(after), ClusterState.class))
        .isEqualTo(after);
  }
}

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionTimings;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.HistoryGaps;
import org.junit.jupiter.api.Test;

class StagedBuildScenarioTest extends ScenarioFixture {
  @Test
  void stagedBuildOutlastsDeadlineOtherPublishesAndRestoreAndNeedsNoSecondDownload() {
    swapTo(createSmallBuild());
    BuildDescription build = stageBuild(createLargeBuild(20));
    cluster.scheduler.runFor(35 * MINUTE_MILLIS);
    swapTo(createSmallBuild());
    cluster.restoreFromWitnesses();
    assertOutcome(3 + HistoryGaps.RESTORE_SKIPPED_VERSION_COUNT, SwapOutcome.LIVE);
    long downloadedBytes = cluster.getDownloadedBytes();
    assertThat(getReconciler().getBuildsToKeep(TABLE)).contains(build.buildId());

    assertThat(swapTo(build)).isLessThan(3_000);

    assertThat(cluster.getDownloadedBytes()).isEqualTo(downloadedBytes);
    assertThat(getTableStatus().stagedBuild()).isNull();
  }

  @Test
  void swapTimeIncludesStaging() {
    swapTo(stageBuild(createLargeBuild(20)));

    VersionTimings timings = getReconciler().getVersionStatus(TABLE, 1).timings();
    assertThat(timings.finishedAtMillis() - timings.requestedAtMillis()).isGreaterThan(40_000);
  }

  @Test
  void stagedBuildIsNotEvictedAndItsReplacementIsReported() {
    swapTo(createLargeBuild(2));
    cluster.servers.forEach(
        server -> server.disk.capacityBytes = server.disk.getUsedBytes() * 5 / 2);
    BuildDescription first = stageBuild(createLargeBuild(2));

    assertThat(requestPublish(TABLE, createLargeBuild(2)).reason())
        .contains("not enough disk space", "staged builds of cookies");
    stageBuild(createLargeBuild(2));
    assertThat(getTableStatus().stagedBuild().replacedBuildId()).isEqualTo(first.buildId());

    getReconciler().unstageBuild(TABLE, null);
    swapTo(createLargeBuild(2));
  }

  @Test
  void stagingDoesNotDelayTheSwapOfAnotherTable() {
    getReconciler().stageBuild("other", createLargeBuild(60));

    // Each group needs two turns for the swap, and would need two more for the staged build.
    assertThat(swapTo(createLargeBuild(55))).isLessThan(130_000);
  }

  @Test
  void purgeRemovesAStagedBuildOnlyIfItIsOlderThanTheLiveOne() {
    BuildDescription older = stageBuild(createBuild(1, 1_000, "string", 0));
    swapTo(createBuild(2, 2_000, "string", 0));
    cluster.servers.getFirst().killProcess();

    assertThat(getReconciler().purgeTable(TABLE, /* isForced= */ false))
        .containsExactly(older.buildId());
    cluster.scheduler.runFor(10_000);
    assertThat(getTableStatus().purgePendingServerIds())
        .containsExactly(cluster.servers.getFirst().id);

    cluster.servers.getFirst().startProcess();
    stageBuild(createBuild(3, 3_000, "string", 0));
    assertThat(getReconciler().purgeTable(TABLE, /* isForced= */ false)).isEmpty();
  }

  @Test
  void purgeWaitsForLiveServerWithUnscannedDisk() {
    stageBuild(createBuild(1, 1_000, "string", 0));
    getReconciler().unstageBuild(TABLE, null);
    SimulatedServer server = cluster.servers.getFirst();
    server.hasUnscannedDisk = true;

    getReconciler().purgeTable(TABLE, /* isForced= */ false);
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);
    assertThat(getTableStatus().purgePendingServerIds()).containsExactly(server.id);

    server.hasUnscannedDisk = false;
    cluster.scheduler.runFor(10_000);
    assertThat(getTableStatus().purgePendingServerIds()).isEmpty();
  }

  private BuildDescription stageBuild(BuildDescription build) {
    assertThat(getReconciler().stageBuild(TABLE, build).state())
        .isEqualTo(PublishResult.State.STAGED);
    assertThat(
            cluster.scheduler.runUntil(
                () -> getTableStatus().stagedBuild().isReady(), 2 * MINUTE_MILLIS, 500))
        .isTrue();
    return build;
  }
}

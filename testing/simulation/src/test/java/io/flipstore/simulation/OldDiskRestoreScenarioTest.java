package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.ClusterState;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores after a leader with an old disk has run during a bucket outage. */
class OldDiskRestoreScenarioTest extends ScenarioFixture {
  private static final String OTHER = "segments";
  private static final Pattern ADVISED_ROLLBACK = Pattern.compile("rollback (\\w+) --to (\\d+)");
  private static final String DRAIN_WARNING =
      "The last leader wrote no list of servers, as in release 0.3.0 or in a bucket outage. Apply its drains again";

  private ClusterState oldState;
  private long oldRevision;

  @Test
  void stageIsKept() {
    swapTo(createSmallBuild());
    copyDisk();
    BuildDescription staged = createSmallBuild();
    getReconciler().stageBuild(TABLE, staged);

    runOldLeader();
    restoreCoordinators();

    assertThat(cluster.committedState.tables().getFirst().stagedBuild().build().buildId())
        .isEqualTo(staged.buildId());
  }

  @Test
  void unstageIsKept() {
    swapTo(createSmallBuild());
    getReconciler().stageBuild(TABLE, createSmallBuild());
    copyDisk();
    getReconciler().unstageBuild(TABLE, null);

    runOldLeader();
    restoreCoordinators();

    assertThat(cluster.committedState.tables().getFirst().stagedBuild()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void automaticRollbackOfTheOldLeaderUndoesNoPublish(boolean isLive) {
    swapTo(createSmallBuild());
    cluster.startSwap(TABLE, createCorruptBuild());
    copyDisk();
    BuildDescription build = createLargeBuild(30);
    assertOutcome(2, SwapOutcome.ROLLED_BACK);
    long version = cluster.startSwap(TABLE, build);
    if (isLive) {
      assertOutcome(version, SwapOutcome.LIVE);
    }

    runOldLeader();
    assertOutcome(2, SwapOutcome.ROLLED_BACK);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    restoreCoordinators();

    assertThat(getServedBuilds(TABLE)).containsOnly(build.buildId());
  }

  @Test
  void swapWhoseRetryTheBucketLacksIsResumed() {
    swapTo(createSmallBuild());
    BuildDescription build = createLargeBuild(30);
    cluster.startSwap(TABLE, build);
    cluster.scheduler.runFor(2_000);
    cluster.blobStore.isDown = true;
    restartAllProcesses();
    assertThat(assertOutcome(2, SwapOutcome.ROLLED_BACK).reason()).contains("is retried");
    assertOutcome(3, SwapOutcome.LIVE);
    cluster.scheduler.runFor(5_000);

    restoreCoordinators();

    assertThat(getServedBuilds(TABLE)).containsOnly(build.buildId());
  }

  @Test
  void operatorsRollbackUnderTheOldLeaderIsKept() {
    BuildDescription target = createSmallBuild();
    swapTo(target);
    swapTo(createSmallBuild());
    copyDisk();
    cluster.startSwap(TABLE, createLargeBuild(30));

    runOldLeader();
    rollBack(1L);
    cluster.scheduler.runFor(5_000);
    restoreCoordinators();

    assertThat(getServedBuilds(TABLE)).containsOnly(target.buildId());
  }

  @Test
  void rollbackToAPurgedBuildLetsNoPurgeDeleteTheLastBuild() {
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    copyDisk();
    BuildDescription last = createSmallBuild();
    cluster.startSwap(TABLE, last);
    assertOutcome(3, SwapOutcome.LIVE);
    getReconciler().purgeTable(TABLE, false);

    runOldLeader();
    cluster.requestRollback(new RollbackRequest(TABLE, 1L, "key"));
    cluster.scheduler.runFor(5_000);
    restoreCoordinators();

    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
        .hasMessageContaining("every build would be deleted");
    assertThat(rollBack(3L).buildId()).isEqualTo(last.buildId());
    assertThat(getReconciler().purgeTable(TABLE, false)).isEmpty();
  }

  @Test
  void decommissionIsKept() {
    swapTo(createSmallBuild());
    cluster.servers.getFirst().killProcess();
    cluster.scheduler.runFor(10_000);
    copyDisk();
    getReconciler().decommissionServer("server-0");

    runOldLeader();
    restoreCoordinators();

    assertThat(getReconciler().getStatus().servers()).hasSize(11);
  }

  @Test
  @ExpectedToFail("That leader's routing is the same after a drop as when its disk lacks the table")
  void tableThatTheOldLeaderDroppedIsNotServed() {
    swapTo(createSmallBuild());
    copyDisk();
    BuildDescription build = createSmallBuild();
    swapTo(build);

    runOldLeader();
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(5_000);
    restoreCoordinators();

    assertThat(getServedBuilds(TABLE)).isEmpty();
    assertThat(cluster.restoreWarnings).singleElement().asString().contains("repeat its drop");
    runAdvisedRollbacks();
    assertThat(getServedBuilds(TABLE)).containsOnly(build.buildId());
  }

  @Test
  void tableThatWasPublishedAfterADropOnTheOldDiskIsServed() {
    swapTo(createSmallBuild());
    getReconciler().dropTable(TABLE);
    copyDisk();
    BuildDescription build = createSmallBuild();
    swapTo(build);

    runOldLeader();
    restoreCoordinators();

    assertThat(getServedBuilds(TABLE)).containsOnly(build.buildId());
    assertThat(cluster.restoreWarnings).isEmpty();
  }

  @Test
  void tableThatTheOldDiskLackedIsServedWithItsInterruptedSwap() {
    copyDisk();
    swapTo(createSmallBuild());
    BuildDescription build = createLargeBuild(30);
    cluster.startSwap(TABLE, build);

    runOldLeader();
    cluster.electLeader();
    cluster.scheduler.runFor(10_000);
    restoreCoordinators();

    assertThat(getServedBuilds(TABLE)).containsOnly(build.buildId());
    assertThat(cluster.restoreWarnings).isEmpty();
  }

  @Test
  void advisedRollbacksServeADatasetWhoseJoinWasInterrupted() {
    copyDisk();
    BuildDescription first = createSmallBuild();
    BuildDescription second = createSmallBuild();
    swapTo(first);
    cluster.waitForOutcome(OTHER, cluster.startSwap(OTHER, second));
    cluster.servers.forEach(server -> server.dropsResponses = true);
    getReconciler().createDataset(new DatasetDefinition("identity", List.of(TABLE, OTHER)));

    runOldReleasedLeader();
    restoreCoordinators();
    runAdvisedRollbacks();

    assertThat(getServedBuilds(TABLE)).containsOnly(first.buildId());
    assertThat(getServedBuilds(OTHER)).containsOnly(second.buildId());
  }

  @Test
  void advisedRollbackServesTheTargetOfAnInterruptedRollback() {
    copyDisk();
    BuildDescription target = createSmallBuild();
    swapTo(target);
    swapTo(createSmallBuild());
    cluster.servers.forEach(server -> server.dropsResponses = true);
    cluster.requestRollback(new RollbackRequest(TABLE, null, "key"));

    runOldReleasedLeader();
    restoreCoordinators();
    runAdvisedRollbacks();

    assertThat(getServedBuilds(TABLE)).containsOnly(target.buildId());
  }

  private void copyDisk() {
    cluster.scheduler.runFor(2_000);
    oldState = cluster.committedState;
    oldRevision = cluster.committedRouting.revision();
  }

  private void runOldLeader() {
    cluster.scheduler.runFor(1_000);
    cluster.electLeaderWithOldDisk(oldState, oldRevision);
    cluster.scheduler.runFor(10_000);
  }

  /** Release 0.3.0 records no gap. */
  private void runOldReleasedLeader() {
    cluster.scheduler.runFor(500);
    cluster.blobStore.isDown = true;
    cluster.committedState = oldState;
    cluster.electLeader();
    cluster.servers.forEach(server -> server.dropsResponses = false);
    cluster.scheduler.runFor(10_000);
  }

  private void restoreCoordinators() {
    cluster.blobStore.isDown = false;
    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(5 * MINUTE_MILLIS);
  }

  private void runAdvisedRollbacks() {
    for (String warning : cluster.restoreWarnings) {
      Matcher command = ADVISED_ROLLBACK.matcher(warning);
      if (warning.equals(DRAIN_WARNING)) {
        continue;
      }
      assertThat(command.find()).as(warning).isTrue();
      cluster.requestRollback(
          new RollbackRequest(
              command.group(1), Long.valueOf(command.group(2)), cluster.createIdempotencyKey()));
      cluster.scheduler.runFor(MINUTE_MILLIS);
    }
  }

  private List<BuildId> getServedBuilds(String name) {
    TableRouting table = cluster.committedRouting.tables().get(name);
    return table == null
        ? List.of()
        : table.activeVersions().values().stream()
            .map(version -> table.findVersion(version).buildId())
            .toList();
  }
}

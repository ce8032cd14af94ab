package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.restore.Snapshot;
import io.flipstore.reconciler.state.TableRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Restores from a history that predates the publishes of a leader of release 0.3.0. */
class MixedReleaseRestoreTest extends ScenarioFixture {
  @Test
  void restoreNamesTheVersionsWhoseKeysAreLost() {
    restoreAfterReleasedPublish(BuildId.createRandom());

    assertThat(cluster.restoreWarnings)
        .singleElement()
        .asString()
        .contains("idempotency keys", "versions [2, 3]");
  }

  @Test
  void retriedPushFindsItsVersionByTheBuildId() {
    restoreAfterReleasedPublish(BuildId.createRandomForKey("monday"));

    assertThat(getReconciler().findPublish(Set.of(TABLE), "monday"))
        .isNotNull()
        .extracting(PublishResult::version)
        .isEqualTo(2L);
    assertThat(getReconciler().findPublish(Set.of(TABLE), "wednesday")).isNull();
  }

  @Test
  void buildThatAReleasedLeaderRolledBackIsNoDefaultTarget() {
    BuildDescription good = createSmallBuild();
    swapTo(good);
    swapTo(createSmallBuild());

    restoreAfterReleasedLeader(() -> {
      rollBack(null);
      swapTo(createSmallBuild());
    });

    assertThat(rollBack(null).buildId()).isEqualTo(good.buildId());
    assertThatThrownBy(() -> rollBack(null)).hasMessageContaining("no earlier build");
  }

  @Test
  void restoreNamesAnOutdatedListOfServers() {
    restoreAfterReleasedLeader(() -> getReconciler().drainServer("server-0"));

    assertThat(cluster.restoreWarnings).anyMatch(text -> text.contains("Apply its drains again"));
  }

  private void restoreAfterReleasedLeader(Runnable commands) {
    cluster.scheduler.runFor(2_000);
    Map<String, Snapshot<TableRecord>> histories = Map.copyOf(cluster.blobStore.tableSnapshots);
    cluster.blobStore.hasOnlyReleasedRecords = true;
    cluster.electLeader();
    cluster.scheduler.runFor(20_000);
    commands.run();
    cluster.scheduler.runFor(20_000);
    cluster.blobStore.hasOnlyReleasedRecords = false;
    cluster.blobStore.tableSnapshots.putAll(histories);

    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(MINUTE_MILLIS);
  }

  private void restoreAfterReleasedPublish(BuildId buildId) {
    swapTo(createSmallBuild());
    cluster.scheduler.runFor(2_000);
    Snapshot<TableRecord> history = cluster.blobStore.tableSnapshots.get(TABLE);
    cluster.blobStore.hasOnlyReleasedRecords = true;
    cluster.blobStore.addBuild(
        new BuildDescription(buildId, 0, 1, 1_000, 0, "key", List.of("value"), List.of(1_000L)));
    PublishRequest request = new PublishRequest(TABLE, buildId, false, "monday", null);
    assertOutcome(cluster.publishBuild(request).version(), SwapOutcome.LIVE);
    swapTo(createSmallBuild());
    cluster.scheduler.runFor(2_000);
    cluster.blobStore.hasOnlyReleasedRecords = false;
    cluster.blobStore.tableSnapshots.put(TABLE, history);

    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(MINUTE_MILLIS);
  }
}

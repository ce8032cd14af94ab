package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Snapshot;
import io.flipstore.reconciler.state.TableRecord;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      "Only the lost disks had the key of a build that 'push' of this release did not make")
  void retryReportsTheVersionThatAReleasedLeaderAccepted() {
    PublishRequest request = restoreAfterReleasedPublish(BuildId.createRandom());

    assertThat(cluster.publishBuild(request).version()).isEqualTo(2);
  }

  private PublishRequest restoreAfterReleasedPublish(BuildId buildId) {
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
    return request;
  }
}

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.reconciler.Snapshot;
import io.flipstore.reconciler.state.TableRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores from a history that predates the publishes of a leader of release 0.3.0. */
class MixedReleaseRestoreTest extends ScenarioFixture {
  @Test
  void restoreNamesTheVersionsWhoseKeysAreLost() {
    restoreAfterReleasedPublish();

    assertThat(cluster.restoreWarnings)
        .singleElement()
        .asString()
        .contains("idempotency keys", "versions [2, 3]");
  }

  @Test
  @ExpectedToFail("A leader of release 0.3.0 stores idempotency keys only on the coordinators")
  void retryReportsTheVersionThatAReleasedLeaderAccepted() {
    PublishRequest request = restoreAfterReleasedPublish();

    assertThat(cluster.publishBuild(request).version()).isEqualTo(2);
  }

  private PublishRequest restoreAfterReleasedPublish() {
    swapTo(createSmallBuild());
    cluster.scheduler.runFor(2_000);
    Snapshot<TableRecord> history = cluster.blobStore.tableSnapshots.get(TABLE);
    cluster.blobStore.hasOnlyReleasedRecords = true;
    PublishRequest request =
        new PublishRequest(TABLE, createSmallBuild().buildId(), false, "monday", null);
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

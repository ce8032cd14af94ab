package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores in which the bucket has a live table that a later leader's routing lacks. */
class PossibleDropScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void tableIsKeptUnservedUntilARollback(int restoreCount) {
    BuildId buildId = removeTableFromLaterRouting();

    for (int restore = 0; restore < restoreCount; restore++) {
      cluster.restoreWarnings.clear();
      restoreCoordinators();

      assertThat(getTableStatus().isDropped()).isFalse();
      assertThat(getTableStatus().activeVersions()).isEmpty();
      assertThat(cluster.restoreWarnings)
          .anyMatch(text -> text.contains("rollback " + TABLE + " --to 1"));
      assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
          .hasMessageContaining("every build would be deleted");
    }

    assertThat(rollBack(1L).buildId()).isEqualTo(buildId);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions()).isNotEmpty();
    assertThat(getReconciler().getState().tables().getFirst().lastRejection()).isNull();
  }

  @Test
  void tableStaysUnservedAfterARejectedPublishAndAnotherRestore() {
    removeTableFromLaterRouting();
    restoreCoordinators();
    BuildDescription empty =
        cluster.blobStore.addBuild(
            new BuildDescription(
                new BuildId(7), 0, 1, 0, 0, "key", List.of("value"), List.of(100L)));
    cluster.publishBuild(new PublishRequest(TABLE, empty.buildId(), false, "empty", null));
    cluster.scheduler.runFor(MINUTE_MILLIS);

    restoreCoordinators();

    assertThat(getTableStatus().activeVersions()).isEmpty();
  }

  @Test
  void buildOutlivesItsRetentionAgeUntilADropAndAPurge() {
    BuildId buildId = removeTableFromLaterRouting();
    cluster.wallClockOffsetMillis += TimeUnit.DAYS.toMillis(1_000);

    restoreCoordinators();
    assertThat(getReconciler().getBuildsToKeep(TABLE)).contains(buildId);

    getReconciler().dropTable(TABLE);
    getReconciler().purgeTable(TABLE, false);
    assertThat(getReconciler().getBuildsToKeep(TABLE)).isEmpty();
  }

  /** A drop that the bucket lacks leaves the same witnesses as a leader with an old disk. */
  private BuildId removeTableFromLaterRouting() {
    BuildDescription build = createSmallBuild();
    swapTo(build);
    cluster.scheduler.runFor(2_000);
    cluster.blobStore.isDown = true;
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(3_000);
    cluster.electLeader();
    cluster.scheduler.runFor(5_000);
    cluster.blobStore.isDown = false;
    return build.buildId();
  }

  private void restoreCoordinators() {
    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(MINUTE_MILLIS);
  }
}

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.Replacement;
import io.flipstore.adminapi.status.SwapBlocker;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.ZoneProgress;
import io.flipstore.reconciler.BuildDescription;
import org.junit.jupiter.api.Test;

/** Checks what the status says of old versions, and of servers that a new leader does not know. */
class VersionLabelScenarioTest extends ScenarioFixture {
  @Test
  void oldVersionIsLiveUntilItsLastZoneFlips() {
    swapTo(createSmallBuild());
    getReconciler()
        .setPolicy(TABLE, new TablePolicy(0.5, 40_000, 200, 1, 0, false, 5, MINUTE_MILLIS));
    long version = cluster.startSwap(TABLE, createSmallBuild());
    while (!getTableStatus().activeVersions().containsValue(version)) {
      cluster.scheduler.runFor(100);
    }

    assertThat(getTableStatus().activeVersions()).containsValue(1L);
    assertThat(getReconciler().getVersionStatus(TABLE, 1).replacement()).isNull();

    assertOutcome(version, SwapOutcome.LIVE);
    assertThat(getReconciler().getVersionStatus(TABLE, 1).replacement().outcome())
        .isEqualTo(SwapOutcome.REPLACED);
  }

  @Test
  void versionStaysRolledBackWhenItsBuildIsPublishedAgain() {
    swapTo(createSmallBuild());
    BuildDescription build = createSmallBuild();
    swapTo(build);
    rollBack(null);

    PublishRequest forced = new PublishRequest(TABLE, build.buildId(), true, "again", null);
    assertOutcome(cluster.publishBuild(forced).version(), SwapOutcome.LIVE);

    Replacement replacement = getReconciler().getVersionStatus(TABLE, 2).replacement();
    assertThat(replacement.outcome()).isEqualTo(SwapOutcome.ROLLED_BACK);
    assertThat(replacement.reason()).contains("was rolled back", "version 4");
    assertThat(replacement.isLiveAgain()).isTrue();
  }

  @Test
  void newLeaderDoesNotInventProgressOrHeartbeatAges() {
    swapTo(createSmallBuild());
    getReconciler().stageBuild(TABLE, createSmallBuild());
    cluster.scheduler.runFor(MINUTE_MILLIS);
    cluster.servers.forEach(server -> server.dropsRequests = true);
    cluster.electLeader();
    cluster.scheduler.runFor(1_000);

    assertThat(getTableStatus().stagedBuild().zones()).allMatch(ZoneProgress::isProgressUnknown);

    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getTableStatus().stagedBuild().blockers())
        .isNotEmpty()
        .allMatch(SwapBlocker::isProgressUnknown)
        .allMatch(blocker -> blocker.reason().contains("no heartbeat for at least"));
    cluster.servers.forEach(server -> server.dropsRequests = false);
  }
}

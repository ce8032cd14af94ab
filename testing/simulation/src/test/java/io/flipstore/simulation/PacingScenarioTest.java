package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import org.junit.jupiter.api.Test;

class PacingScenarioTest extends ScenarioFixture {
  private static final long BASE_BYTES_PER_SECOND = 5_000_000;

  /** Returns how many servers would download at full speed, and makes no progress meanwhile. */
  private long countUrgentServers() {
    cluster.servers.forEach(server -> server.downloadRateFactor = 0);
    cluster.scheduler.runFor(3_000);
    cluster.servers.forEach(server -> server.downloadRateFactor = 1);
    return cluster.servers.stream()
        .filter(server -> !server.reconcileFiles().urgentBuilds().isEmpty())
        .count();
  }

  @Test
  void swapThatExceedsTheBaseRateEndsByHalfOfTheDeadline() {
    cluster.servers.forEach(server -> server.baseBytesPerSecond = BASE_BYTES_PER_SECOND);
    assertThat(swapTo(createLargeBuild(300))).isBetween(12 * MINUTE_MILLIS, 15 * MINUTE_MILLIS);
  }

  @Test
  void swapWithLateLookupsUsesMoreThanHalfOfTheDeadlineAndKeepsAMargin() {
    cluster.servers.forEach(server -> {
      server.baseBytesPerSecond = BASE_BYTES_PER_SECOND;
      server.hasLateLookups = true;
    });
    assertThat(swapTo(createLargeBuild(300))).isBetween(18 * MINUTE_MILLIS, 22 * MINUTE_MILLIS);
  }

  @Test
  void serverAtItsBaseRateIsNoStragglerBesideServersAtFullSpeed() {
    cluster.servers.getFirst().baseBytesPerSecond = BASE_BYTES_PER_SECOND;
    swapTo(createLargeBuild(10));
    assertThat(getReconciler().getStatus().events())
        .noneMatch(event -> event.message().contains("is a straggler"));
  }

  @Test
  void onlyUrgentPublishRollbackAndZoneWithoutReplicaAreUrgent() {
    swapTo(createSmallBuild());
    long version = cluster.startSwap(TABLE, createSmallBuild());
    assertThat(countUrgentServers()).isZero();
    assertOutcome(version, SwapOutcome.LIVE);

    cluster.publishBuild(
        new PublishRequest(TABLE, createSmallBuild().buildId(), false, "urgent", null, null, true));
    cluster.electLeader();
    assertThat(countUrgentServers()).isEqualTo(cluster.servers.size());
    assertOutcome(version + 1, SwapOutcome.LIVE);

    cluster.scheduler.runFor(3_000); // The servers delete the files of version 1.
    cluster.requestRollback(new RollbackRequest(TABLE, 1L, "rollback"));
    assertThat(countUrgentServers()).isEqualTo(cluster.servers.size());
    assertOutcome(version + 2, SwapOutcome.LIVE);

    cluster.addServer("a");
    for (int round = 0; round < 5; round++) {
      assertThat(countUrgentServers()).isZero();
    }
    cluster.addServer("d").downloadRateFactor = 0;
    cluster.scheduler.runFor(MINUTE_MILLIS / 2);
    assertThat(countUrgentServers()).isOne();
  }
}

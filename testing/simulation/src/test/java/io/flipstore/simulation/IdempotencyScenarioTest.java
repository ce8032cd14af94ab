package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.reconciler.BuildDescription;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IdempotencyScenarioTest extends ScenarioFixture {
  @Test
  void keyMatchesOnlyARequestOfItsOwnKind() {
    BuildDescription good = createSmallBuild();
    swapTo(good);
    assertOutcome(
        publishBuild(createSmallBuild(), "run-2", null, null).version(), SwapOutcome.LIVE);
    RollbackRequest rollback = new RollbackRequest(TABLE, 1L, "run-2");
    assertThat(
            assertOutcome(cluster.requestRollback(rollback).version(), SwapOutcome.LIVE).buildId())
        .isEqualTo(good.buildId());
    assertThat(cluster.requestRollback(rollback).version()).isEqualTo(3);
    assertThat(getReconciler().findPublish(Set.of(TABLE), "run-2").version()).isEqualTo(2);

    cluster.requestRollback(new RollbackRequest(TABLE, 2L, "run-3"));
    assertThat(getReconciler().findPublish(Set.of(TABLE), "run-3")).isNull();
  }

  @Test
  void rollbackWithAUsedKeyAndAnotherTargetIsRefused() {
    for (int count = 0; count < 3; count++) {
      swapTo(createSmallBuild());
    }
    cluster.requestRollback(new RollbackRequest(TABLE, 2L, "run"));
    assertThatThrownBy(() -> cluster.requestRollback(new RollbackRequest(TABLE, 1L, "run")))
        .hasMessageContaining("idempotency key belongs to version 4");
  }

  @Test
  void publishOfTheNewestBuildKeepsItsKey() {
    swapTo(createSmallBuild());
    BuildDescription bad = createSmallBuild();
    swapTo(bad);
    assertThat(publishBuild(bad, "run", null, null).version()).isEqualTo(2);
    rollBack(null);
    cluster.electLeader();
    assertThat(publishBuild(bad, "run", null, null).version()).isEqualTo(2);
    assertThat(getTableStatus().versions()).hasSize(3);
  }

  @Test
  void publishOfTheNewestBuildRunsItsChecks() {
    swapTo(createSmallBuild());
    BuildDescription build = createSmallBuild();
    assertOutcome(publishBuild(build, "first", 2_000L, 1L).version(), SwapOutcome.LIVE);
    assertThat(publishBuild(build, "rerun", 2_000L, 1L).version()).isEqualTo(2);
    assertThat(publishBuild(build, "current", null, 2L).version()).isEqualTo(2);
    assertThat(publishBuild(build, "mismatch", null, 77L).reason()).contains("--if-version is 77");
    assertThat(publishBuild(build, "older", 1_000L, null).reason()).contains("data time");
    assertOutcome(publishBuild(build, "later", 4_000L, null).version(), SwapOutcome.LIVE);
    assertThat(publishBuild(createSmallBuild(), "between", 3_000L, null).reason())
        .contains("data time");
    getReconciler().setFrozen(TABLE, true);
    assertThat(publishBuild(build, "frozen", null, null).reason()).contains("frozen");
  }

  private PublishResult publishBuild(
      BuildDescription build, String key, Long dataTimeMillis, Long ifVersion) {
    return cluster.publishBuild(
        new PublishRequest(TABLE, build.buildId(), false, key, dataTimeMillis, ifVersion, false));
  }
}

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.ChangeCounts;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.BuildContent;
import io.flipstore.runtime.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContentCheckScenarioTest extends ScenarioFixture {
  private static final TablePolicy LIMITS =
      new TablePolicy(0.5, 0, 200, 1, 0, false, 5, MINUTE_MILLIS, 0.1, 0.3);

  @ParameterizedTest
  @CsvSource({
    "101, 0, removes 101 of the 1000 keys of version 1",
    "0, 301, changes the values of 301 of the 1000 keys of version 1"
  })
  void limitsSurviveALeaderChangeAndYieldToForce(
      long removedCount, long changedCount, String expectedReason) {
    BuildDescription live = createBuild(BuildContent.NONE);
    getReconciler().setPolicy(TABLE, LIMITS);
    swapTo(live);
    cluster.electLeader();
    BuildDescription next = createBuild(live, removedCount, changedCount);

    assertThat(requestPublish(next, /* isForced= */ false).reason())
        .contains(expectedReason, "--force");
    assertOutcome(requestPublish(next, /* isForced= */ true).version(), SwapOutcome.LIVE);
    assertThat(getTableStatus().versions().getLast().changes()).isEqualTo(next.content().changes());
    swapTo(createBuild(next, 100, 300));
  }

  @Test
  void unknownCountsPassOnlyWithoutLimitsOrWithEqualContent() {
    BuildDescription first = createBuild(BuildContent.NONE);
    BuildDescription live = createBuild(first, 1000, 0);
    swapTo(first);
    swapTo(live);
    getReconciler().setPolicy(TABLE, LIMITS);

    assertThat(requestPublish(createBuild(BuildContent.NONE), /* isForced= */ false).reason())
        .contains("counted no changes", "flipstore diff");
    assertThat(requestPublish(createBuild(first, 0, 0), /* isForced= */ false).reason())
        .contains("counted against build " + first.buildId(), "live build is " + live.buildId());
    swapTo(createBuild(live.contentDigest(), 0, "string", 0));
  }

  @Test
  void buildMadeDuringASwapIsEvaluatedAgainstThatSwap() {
    BuildDescription live = createBuild(BuildContent.NONE);
    swapTo(live);
    getReconciler().setPolicy(TABLE, LIMITS);
    BuildDescription pending = createBuild(live, 1, 1);
    assertThat(requestPublish(pending, /* isForced= */ false).version()).isEqualTo(2);

    assertThat(requestPublish(createBuild(pending, 101, 0), /* isForced= */ false).reason())
        .contains("of version 2");
    assertOutcome(
        requestPublish(createBuild(pending, 1, 1), /* isForced= */ false).version(),
        SwapOutcome.LIVE);
  }

  @ParameterizedTest
  @CsvSource({
    "0.9, , 0.99, true",
    ", 0.001, 1, true",
    "0.91, , 1, false",
    "0.001, , 0.98, false",
    ", , 1, false"
  })
  void collapseOfVariedValuesIsRefusedByDefault(
      Double liveRatio, Double baseRatio, double ratio, boolean isRefused) {
    BuildDescription live = createBuild(new BuildContent(liveRatio, null, null));
    swapTo(live);

    PublishResult result =
        requestPublish(
            createBuild(
                new BuildContent(ratio, new ChangeCounts(live.buildId(), 0, 0, 999), baseRatio)),
            /* isForced= */ false);

    if (isRefused) {
      assertThat(result.reason()).contains("of the keys have one value", "--force");
    } else {
      assertOutcome(result.version(), SwapOutcome.LIVE);
    }
  }

  @Test
  void policyOfEarlierReleaseHasNoLimits() {
    ObjectNode stored = Json.MAPPER.valueToTree(LIMITS);
    stored.remove(List.of("max_removed_ratio", "max_changed_ratio"));

    assertThat(Json.MAPPER.convertValue(stored, TablePolicy.class).hasChangeLimit()).isFalse();
  }

  private PublishResult requestPublish(BuildDescription build, boolean isForced) {
    return cluster.publishBuild(
        new PublishRequest(TABLE, build.buildId(), isForced, cluster.createIdempotencyKey(), null));
  }

  private BuildDescription createBuild(
      BuildDescription base, long removedCount, long changedCount) {
    return createBuild(
        new BuildContent(
            null,
            new ChangeCounts(base.buildId(), removedCount, removedCount, changedCount),
            null));
  }

  private BuildDescription createBuild(BuildContent content) {
    return cluster.blobStore.addBuild(
        new BuildDescription(
            new BuildId(cluster.random.nextLong()),
            0,
            1,
            1_000,
            0,
            "key",
            List.of("value"),
            List.of(100L, 100L),
            cluster.random.nextLong(),
            Map.of(),
            List.of(),
            0,
            content));
  }
}

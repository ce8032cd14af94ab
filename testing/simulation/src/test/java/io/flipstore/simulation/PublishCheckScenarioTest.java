package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.runtime.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublishCheckScenarioTest extends ScenarioFixture {
  @Test
  void olderBuildNeedsForceOrALaterDataTime() {
    publishBuild(createBuild(1, 2_000, "string", 0), 10L);

    assertThat(publishBuild(createBuild(2, 1_000, "string", 0), null).reason())
        .contains("before the build of version 1", "--force");
    assertThat(publishBuild(createBuild(2, 1_000, "string", 0), 10L).reason())
        .contains("before the build of version 1");
    assertThat(publishBuild(createBuild(2, 1_000, "string", 0), 11L).version()).isEqualTo(2);
  }

  @Test
  void dataTimeSurvivesUndatedPublishesAndARestore() {
    assertOutcome(publishBuild(createSmallBuild(), 1_000L).version(), SwapOutcome.LIVE);
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    assertThat(publishBuild(createSmallBuild(), 999L).reason()).contains("last data time");

    cluster.restoreFromWitnesses();

    assertThat(publishBuild(createSmallBuild(), 999L).reason()).contains("last data time");
    assertThat(publishBuild(createSmallBuild(), 1_001L).state())
        .isEqualTo(PublishResult.State.PUBLISHED);
  }

  @Test
  void futureDataTimeIsRefusedAndFutureBuildTimeBlocksNothing() {
    long tomorrowMillis = cluster.leader.getEpochMillis() + 24 * 60 * MINUTE_MILLIS;
    assertThat(publishBuild(createSmallBuild(), tomorrowMillis).reason()).contains("in the future");

    swapTo(createBuild(1, tomorrowMillis, "string", 0));
    swapTo(createBuild(2, cluster.leader.getEpochMillis(), "string", 0));
  }

  @ParameterizedTest
  @CsvSource({
    "unknown, 1000, rose from 10.0% of the rows in version 1 to 100.0%",
    "integer, 551, rose from 10.0% of the rows in version 1 to 55.1%",
    "floating_point, 100, changed from integer in version 1 to floating_point"
  })
  void changedColumnIsRejectedUntilTheNextPublish(
      String type, long nullCount, String expectedReason) {
    swapTo(createBuild(1, 0, "integer", 100));

    assertThat(publishBuild(createBuild(2, 0, type, nullCount), null).reason())
        .contains(expectedReason);
    cluster.scheduler.runFor(1_000);
    cluster.electLeader();
    assertThat(getTableStatus().lastRejection().reason()).contains(expectedReason);

    swapTo(createBuild(3, 0, "unknown", 500));
    assertThat(getTableStatus().lastRejection()).isNull();
  }

  @Test
  void convertedKeysDoNotReplaceABuildWithoutFormCounts() {
    swapTo(createBuild(1, 0, "string", 0));
    BuildDescription converted = createBuildWithKeys(7, Map.of("integer_as_float", 1_000L));

    assertThat(publishBuild(converted, null).reason())
        .contains("floating-point notation", "--force");
  }

  @Test
  void eachPartOfAJoinedKeyIsChecked() {
    BuildDescription converted =
        createBuildWithKeys(7, Map.of("1.fractional", 1_000L, "2.integer_as_float", 1_000L));
    assertThat(publishBuild(converted, null).reason())
        .contains("1000 of 1000 keys have whole numbers in floating-point notation in part 2");

    swapTo(createBuildWithKeys(8, Map.of("1.text", 1_000L, "2.zero_padded_integer", 1_000L)));
    BuildDescription unpadded =
        createBuildWithKeys(9, Map.of("1.text", 1_000L, "2.integer", 1_000L));
    assertThat(publishBuild(unpadded, null).reason())
        .contains("part 2 of the key changed from (zero_padded_integer: 1000)");
  }

  @Test
  void stateFormatOneLoadsAndItsFutureDataTimeBlocksNothing() {
    BuildDescription first = createSmallBuild();
    swapTo(first);
    JsonNode state = Json.MAPPER.valueToTree(cluster.committedState);
    for (String field :
        List.of(
            "dataset",
            "dropped_version",
            "staged_build",
            "has_discarded_staged_build",
            "last_rejection",
            "is_carried",
            "staged_at_millis",
            "earlier_data_time_millis",
            "content_digest",
            "value_statistics")) {
      assertThat(state.findParents(field)).isNotEmpty();
      while (state.findParent(field) instanceof ObjectNode parent) {
        parent.remove(field);
      }
    }
    ((ObjectNode) state.findParent("data_time_millis"))
        .put("data_time_millis", 2 * cluster.leader.getEpochMillis());
    cluster.committedState = Json.MAPPER.convertValue(state, ClusterState.class);
    cluster.electLeader();

    assertOutcome(publishBuild(createBuild(1, 0, "string", 0), 1_000L).version(), SwapOutcome.LIVE);
    assertThat(rollBack(null).buildId()).isEqualTo(first.buildId());
  }

  private BuildDescription createBuildWithKeys(long id, Map<String, Long> keyFormCounts) {
    return cluster.blobStore.addBuild(
        new BuildDescription(
            new BuildId(id),
            0,
            1,
            1_000,
            0,
            "key",
            List.of("value"),
            List.of(100L),
            id,
            keyFormCounts,
            List.of(),
            0));
  }

  private PublishResult publishBuild(BuildDescription build, Long dataTimeMillis) {
    return cluster.publishBuild(
        new PublishRequest(
            TABLE, build.buildId(), false, cluster.createIdempotencyKey(), dataTimeMillis));
  }
}

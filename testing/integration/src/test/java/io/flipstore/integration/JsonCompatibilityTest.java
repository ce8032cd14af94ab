package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.DropResult;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.PurgeRequest;
import io.flipstore.adminapi.admin.PurgeResult;
import io.flipstore.adminapi.admin.RestoreRequest;
import io.flipstore.adminapi.admin.RestoreResult;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.admin.StageRequest;
import io.flipstore.adminapi.admin.UnstageRequest;
import io.flipstore.adminapi.heartbeat.HeartbeatDelta;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.heartbeat.LookupReportBatch;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.DatasetStatus;
import io.flipstore.adminapi.witness.ServerWitness;
import io.flipstore.coordinator.ensemble.DiskImage;
import io.flipstore.coordinator.ensemble.StateHeader;
import io.flipstore.coordinator.gate.MemberReport;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.TableHistory;
import io.flipstore.reconciler.state.TableSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * During an upgrade, processes of release 0.4.0 read what this release writes. They ignore a new
 * property, but fail on a new enum value and misread a property that was removed or changed.
 */
class JsonCompatibilityTest {
  /**
   * A state has these values only from feature level 1 on, which no older coordinator reads. A
   * status never has them: see {@code VersionKind#SUPPRESSION}.
   */
  private static final String GUARDED_ENUM_VALUE =
      "(?<=\"join\"),\"suppression\"]|(?<=\"fully_staged\"),\"renumbered\"]";

  private static final List<Class<?>> EXCHANGED_RECORDS =
      List.of(
          ClusterState.class,
          TableSettings.class,
          TableHistory.class,
          FleetRecord.class,
          StateHeader.class,
          ClusterStatus.class,
          DatasetStatus.class,
          CoordinatorStatus.class,
          HeartbeatDelta.class,
          HeartbeatResponse.class,
          LookupReportBatch.class,
          ServerWitness.class,
          MemberReport.class,
          DiskImage.class,
          PublishRequest.class,
          DatasetPublishRequest.class,
          DatasetDefinition.class,
          StageRequest.class,
          RollbackRequest.class,
          IdempotencyKey.class,
          UnstageRequest.class,
          DropResult.class,
          PurgeRequest.class,
          PurgeResult.class,
          RestoreRequest.class,
          RestoreResult.class);

  @Test
  void keepsEveryPropertyAndEnumOfThePreviousRelease() {
    List<String> previous = linesOf(getClass().getResource("/json-schema-0.4.0.txt"));

    assertThat(previous).isNotEmpty();
    assertThat(
            EXCHANGED_RECORDS.stream()
                .flatMap(type -> JsonSchema.describeRecord(type).stream())
                .map(line -> line.replaceFirst(GUARDED_ENUM_VALUE, "]")))
        .containsAll(previous);
  }
}

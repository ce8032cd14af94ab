package io.flipstore.reconciler.state;

import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link TableRecord} that every release stores in the bucket for a restore.
 *
 * @param abandonedVersions the versions that servers hold and that a rollback has left
 * @param failedPublish what makes a purge refuse; absent in records of release 0.2.0
 * @param droppedVersion a copy of the number in the drop record, in case that is damaged
 */
public record TableSettings(
    @Nullable String dataset,
    boolean isFrozen,
    TablePolicy policy,
    List<Long> abandonedVersions,
    @Nullable PublishRejection failedPublish,
    long droppedVersion) {
  public static final TableSettings DEFAULTS =
      new TableSettings(null, false, TablePolicy.DEFAULTS, List.of(), null, 0);

  public TableSettings {
    Objects.requireNonNull(policy, "policy is required");
    abandonedVersions = List.copyOf(abandonedVersions);
  }

  public static TableSettings fromRecord(TableRecord table) {
    PublishRejection failure = table.findFailedPublish();
    return new TableSettings(
        table.dataset(),
        table.isFrozen(),
        table.policy(),
        table.versions().stream()
            .filter(version ->
                version.stage() != VersionState.REMOVED
                    && version.flags().contains(VersionRecord.Flag.ABANDONED))
            .map(version -> version.publication().version())
            .toList(),
        failure == null
            ? null
            : new PublishRejection(
                failure.buildId(),
                TableHistory.truncateReason(failure.reason()),
                failure.rejectedAtMillis()),
        table.droppedVersion());
  }
}

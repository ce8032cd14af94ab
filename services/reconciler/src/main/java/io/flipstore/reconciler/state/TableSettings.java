package io.flipstore.reconciler.state;

import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link TableRecord} that neither publish records nor the routing give to a restore.
 *
 * @param abandonedVersions the versions that servers hold and that a rollback has left
 */
public record TableSettings(
    @Nullable String dataset, boolean isFrozen, TablePolicy policy, List<Long> abandonedVersions) {
  public static final TableSettings DEFAULTS =
      new TableSettings(null, false, TablePolicy.DEFAULTS, List.of());

  public TableSettings {
    Objects.requireNonNull(policy, "policy is required");
    abandonedVersions = List.copyOf(abandonedVersions);
  }

  public static TableSettings fromRecord(TableRecord table) {
    return new TableSettings(
        table.dataset(),
        table.isFrozen(),
        table.policy(),
        table.versions().stream()
            .filter(version ->
                version.stage() != VersionState.REMOVED
                    && version.flags().contains(VersionRecord.Flag.ABANDONED))
            .map(version -> version.publication().version())
            .toList());
  }
}

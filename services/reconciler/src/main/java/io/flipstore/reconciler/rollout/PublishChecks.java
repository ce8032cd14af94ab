package io.flipstore.reconciler.rollout;

import io.flipstore.control.admin.PublishRequest;
import io.flipstore.control.status.VersionStage;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.placement.Placement;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The checks that refuse a build whatever the cluster's capacity. */
final class PublishChecks {
  private static final String FORCE_HINT = "; use --force to publish it regardless";

  private PublishChecks() {}

  /** Returns why the build must not be published, or null if it may be. */
  static @Nullable String findRejection(
      Cluster cluster, PublishRequest request, BuildDescription build) {
    for (Server server : cluster.fleet.getServers()) {
      if (server.heartbeat != null
          && server.isExpected()
          && server.heartbeat.identity().maxFormatVersion() < build.formatVersion()) {
        return "the build has format version %d, but server %s reads at most %d"
            .formatted(
                build.formatVersion(), server.id, server.heartbeat.identity().maxFormatVersion());
      }
    }
    Placement placement = cluster.placements.get(build.buildId());
    if (placement != null && !placement.table.equals(request.table())) {
      return "build id %s is in use by table %s".formatted(build.buildId(), placement.table);
    }
    Table table = cluster.tables.get(request.table());
    String rejection = table == null ? null : findTableRejection(table, request, build);
    if (rejection == null && build.recordCount() == 0 && !request.isForced()) {
      return "the build is empty (0 records)" + FORCE_HINT;
    }
    return rejection;
  }

  private static @Nullable String findTableRejection(
      Table table, PublishRequest request, BuildDescription build) {
    if (table.isFrozen()) {
      return "the table is frozen; run 'flipstore unfreeze " + table.name + "' to allow publishes";
    }
    if (table.getVersions().stream()
        .anyMatch(
            version -> version.buildId.equals(build.buildId()) && version.hasFlag(Flag.PURGED))) {
      return "build " + build.buildId() + " was purged";
    }

    for (Version version : table.getPlacedVersions()) {
      Long dataTimeMillis = version.publication.dataTimeMillis();
      boolean isCurrent =
          version.getStage() != VersionStage.RETAINED && !version.hasFlag(Flag.ABANDONED);
      if (isCurrent
          && dataTimeMillis != null
          && request.dataTimeMillis() != null
          && request.dataTimeMillis() < dataTimeMillis) {
        return "its data time %s is before %s, the data time of version %d"
            .formatted(
                Instant.ofEpochMilli(request.dataTimeMillis()),
                Instant.ofEpochMilli(dataTimeMillis),
                version.number);
      }
    }
    Version staged = table.findNewest(VersionStage.STAGING);
    Version live = table.findNewest(VersionStage.ACTIVE);
    Version reference = live == null || (staged != null && staged.isRollback()) ? staged : live;
    String difference =
        reference == null || request.isForced() ? null : findDifference(reference, build);
    return difference == null ? null : difference + FORCE_HINT;
  }

  private static @Nullable String findDifference(Version reference, BuildDescription build) {
    BuildSummary previous = reference.publication.build();
    long minRecordCount =
        (long)
            Math.ceil(previous.recordCount() * reference.table.getPolicy().minRecordCountRatio());
    if (build.recordCount() > 0 && build.recordCount() < minRecordCount) {
      return "the record count fell from %d in version %d to %d, below the minimum of %d"
          .formatted(previous.recordCount(), reference.number, build.recordCount(), minRecordCount);
    }
    if (!previous.keyColumn().equalsIgnoreCase(build.keyColumn())) {
      return "the key column changed from '%s' in version %d to '%s'"
          .formatted(previous.keyColumn(), reference.number, build.keyColumn());
    }
    if (!normalizeColumns(previous.valueColumns()).equals(normalizeColumns(build.valueColumns()))) {
      return "the value columns changed from %s in version %d to %s"
          .formatted(previous.valueColumns(), reference.number, build.valueColumns());
    }
    return null;
  }

  private static List<String> normalizeColumns(List<String> columns) {
    return columns.stream().map(column -> column.toLowerCase(Locale.ROOT)).sorted().toList();
  }
}

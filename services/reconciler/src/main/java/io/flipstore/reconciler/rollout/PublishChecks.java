package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.Feature;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.PrintableText;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.placement.Placement;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checks that refuse a build whatever the cluster's capacity. */
final class PublishChecks {
  private static final String FORCE_HINT = "; use --force to publish it regardless";

  /** How far the clock of a publisher may be ahead of the leader's. */
  private static final long MAX_CLOCK_SKEW_MILLIS = Duration.ofMinutes(5).toMillis();

  private PublishChecks() {}

  /** Returns why one of the builds must not be published, or null if all may be. */
  static @Nullable String findRejection(
      Cluster cluster,
      DatasetPublishRequest request,
      NavigableMap<String, BuildDescription> builds) {
    if (Set.copyOf(request.builds().values()).size() < builds.size()) {
      return "two tables have the same build id";
    }
    String mismatch = findVersionMismatch(cluster.findDataset(request.dataset()), request);
    if (mismatch != null) {
      return mismatch;
    }
    String excess = ColumnLimit.findRejection(cluster, builds);
    if (excess != null) {
      return excess;
    }
    for (Map.Entry<String, BuildDescription> entry : builds.entrySet()) {
      BuildDescription build = entry.getValue();
      Table table = cluster.tables.get(entry.getKey());
      String rejection = findPlacementRejection(cluster, entry.getKey(), build);
      if (rejection == null && table != null) {
        rejection = findTableRejection(table, request, build);
      }
      if (rejection == null && build.recordCount() == 0 && !request.isForced()) {
        rejection = "the build is empty (0 records)" + FORCE_HINT;
      }
      if (rejection == null && !request.isForced()) {
        rejection =
            addForceHint(
                BuildComparison.findConvertedKeys(
                    table == null ? null : table.findCurrentVersion(), build));
      }
      if (rejection != null) {
        return table == null ? rejection : table.qualifyReason(rejection);
      }
    }
    Long dataTimeMillis = request.dataTimeMillis();
    long epochMillis = cluster.clock.getEpochMillis();
    return dataTimeMillis != null && dataTimeMillis > epochMillis + MAX_CLOCK_SKEW_MILLIS
        ? "its data time %s is in the future; the coordinator's time is %s"
            .formatted(Instant.ofEpochMilli(dataTimeMillis), Instant.ofEpochMilli(epochMillis))
        : null;
  }

  /** Returns why servers must not hold the build, published or staged, or null if they may. */
  static @Nullable String findPlacementRejection(
      Cluster cluster, String tableName, BuildDescription build) {
    for (Server server : cluster.fleet.getServers()) {
      if (server.heartbeat != null
          && server.isExpected()
          && server.heartbeat.identity().maxFormatVersion() < build.formatVersion()) {
        return "the build has format version %d, but server %s reads at most %d"
            .formatted(
                build.formatVersion(), server.id, server.heartbeat.identity().maxFormatVersion());
      }
    }
    if (build.formatVersion() > 1
        && cluster.featureLevel.getLevel() < Feature.FILE_FORMAT_2.getLevel()) {
      return "the build has format version %d, which needs feature level %d. Run 'flipstore finalize-upgrade', or build the table for this cluster"
          .formatted(build.formatVersion(), Feature.FILE_FORMAT_2.getLevel());
    }
    Placement placement = cluster.placements.get(build.buildId());
    if (placement != null && !placement.table.equals(tableName)) {
      return "build id %s is in use by table %s".formatted(build.buildId(), placement.table);
    }
    Table table = cluster.tables.get(tableName);
    boolean isPurged =
        table != null
            && table.getVersions().stream()
                .anyMatch(version ->
                    version.buildId.equals(build.buildId()) && version.hasFlag(Flag.PURGED));
    if (isPurged) {
      return "build " + build.buildId() + " was purged";
    }
    return table != null && hasOtherBuildWithId(table, build)
        ? "build id %s already names another build of the table; build again with a new --idempotency-key or --build-id"
            .formatted(build.buildId())
        : null;
  }

  /** The bucket's binding of an id is missing if the bucket has returned from an older backup. */
  static boolean hasOtherBuildWithId(Table table, BuildDescription build) {
    return Stream.concat(
            Stream.ofNullable(table.findStagedBuild()).map(StagedBuildRecord::build),
            table.getVersions().reversed().stream()
                .filter(version -> !version.isDropped())
                .map(version -> version.publication.build()))
        .filter(known -> known.buildId().equals(build.buildId()))
        .limit(1)
        .filter(known -> known.builtAtMillis() != 0) // A restore found no manifest.
        .anyMatch(known -> known.builtAtMillis() != build.builtAtMillis());
  }

  /** Returns the latest data time that a current version of {@code table} has or inherited. */
  static @Nullable Long findLatestDataTimeMillis(Table table) {
    return getCurrentVersions(table).stream()
        .flatMap(version -> Stream.ofNullable(findMinDataTimeMillis(version.publication)))
        .max(Long::compare)
        .orElse(null);
  }

  /** Only the publisher knows which builds of the dataset's other tables its own builds match. */
  private static @Nullable String findVersionMismatch(
      @Nullable Dataset dataset, DatasetPublishRequest request) {
    Long ifVersion = request.ifVersion();
    long newestVersion =
        dataset == null || dataset.getPlacedVersions().isEmpty()
            ? 0
            : dataset.getPlacedVersions().getLast().number;
    if (ifVersion != null) {
      return ifVersion == newestVersion
              || (dataset != null
                  && newestVersion > 0
                  && VersionOrigins.hasSameOrigin(ifVersion, dataset.getPlacedVersions().getLast()))
          ? null
          : "--if-version is %d, but the newest version is %d".formatted(ifVersion, newestVersion);
    }
    if (dataset == null) {
      return null;
    }
    List<String> omittedTables =
        dataset.getLiveVersions().stream()
            .map(live -> live.table.name)
            .filter(table -> !request.builds().containsKey(table))
            .toList();
    return omittedTables.isEmpty()
        ? null
        : "%s also has the live tables [%s]; name every table in 'flipstore dataset publish', or pass --if-version with the version whose data this publish matches"
            .formatted(dataset, String.join(", ", omittedTables));
  }

  private static @Nullable String findTableRejection(
      Table table, DatasetPublishRequest request, BuildDescription build) {
    if (table.isFrozen()) {
      return "the table is frozen; run 'flipstore unfreeze " + table.name + "' to allow publishes";
    }
    for (Version version : getCurrentVersions(table)) {
      String rejection = findTimeRejection(version.publication, request, build);
      if (rejection != null) {
        return rejection;
      }
    }
    Version reference = table.findCurrentVersion();
    if (reference == null || request.isForced()) {
      return null;
    }
    String difference = BuildComparison.findDifference(reference, build);
    return addForceHint(
        difference != null
            ? difference
            : ContentChecks.findRejection(reference, getCurrentVersions(table), build));
  }

  private static @Nullable String addForceHint(@Nullable String difference) {
    return difference == null ? null : PrintableText.escapeControls(difference) + FORCE_HINT;
  }

  /** Data times order two builds if both have one and they differ. Otherwise build times do. */
  private static @Nullable String findTimeRejection(
      Publication current, DatasetPublishRequest request, BuildDescription build) {
    Long dataTimeMillis = request.dataTimeMillis();
    Long minDataTimeMillis = findMinDataTimeMillis(current);
    if (dataTimeMillis != null && minDataTimeMillis != null) {
      if (dataTimeMillis < minDataTimeMillis) {
        return "its data time %s is before %s, the %s version %d"
            .formatted(
                Instant.ofEpochMilli(dataTimeMillis),
                Instant.ofEpochMilli(minDataTimeMillis),
                current.dataTimeMillis() == null
                    ? "last data time published before"
                    : "data time of",
                current.version());
      }
      if (current.dataTimeMillis() != null && dataTimeMillis > minDataTimeMillis) {
        return null;
      }
    }
    // A build precedes its publish, whatever the builder's clock said.
    long builtAtMillis = Math.min(current.build().builtAtMillis(), current.requestedAtMillis());
    return build.builtAtMillis() < builtAtMillis && !request.isForced()
        ? "it was built at %s, before the build of version %d at %s%s"
            .formatted(
                Instant.ofEpochMilli(build.builtAtMillis()),
                current.version(),
                Instant.ofEpochMilli(builtAtMillis),
                FORCE_HINT)
        : null;
  }

  /** Ignores a data time in the future, which state format 1 can hold. */
  private static @Nullable Long findMinDataTimeMillis(Publication publication) {
    Long millis =
        publication.dataTimeMillis() != null
            ? publication.dataTimeMillis()
            : publication.earlierDataTimeMillis();
    return millis == null || millis > publication.requestedAtMillis() + MAX_CLOCK_SKEW_MILLIS
        ? null
        : millis;
  }

  private static List<Version> getCurrentVersions(Table table) {
    return table.getPlacedVersions().stream()
        .filter(version ->
            version.getState() != VersionState.RETAINED && !version.hasFlag(Flag.ABANDONED))
        .toList();
  }
}

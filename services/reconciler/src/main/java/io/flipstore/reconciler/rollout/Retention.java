package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.placement.Placement;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which published builds stay in the bucket, and purges the others on request. */
public final class Retention {
  private final Cluster cluster;
  private final Publisher publisher;

  public Retention(Cluster cluster, Publisher publisher) {
    this.cluster = cluster;
    this.publisher = publisher;
  }

  /** An id is unique only once it is published, so no other table's builds count. */
  public Set<BuildId> getBuildsToKeep(String tableName) {
    Set<BuildId> builds = getWaitingBuilds(tableName);
    cluster.placements.keySet().stream()
        .filter(buildId -> isPlaced(tableName, buildId))
        .forEach(builds::add);
    Table table = cluster.tables.get(tableName);
    if (table == null) {
      return builds;
    }
    for (DatasetVersion target : Rollbacks.getPossibleDefaultTargets(table.getDataset())) {
      if (target.getTableVersions().stream().noneMatch(version -> version.hasFlag(Flag.PURGED))) {
        Optional.ofNullable(target.getBuilds().get(tableName)).ifPresent(builds::add);
      }
    }
    // A restore can leave the last live version unserved, and so without a placement.
    if (table.findNewest(VersionState.ACTIVE) == null) {
      table.getVersions().reversed().stream()
          .filter(version -> version.toRecord().outcome() == SwapOutcome.LIVE)
          .filter(version -> !version.isDropped() && !version.hasFlag(Flag.PURGED))
          .findFirst()
          .ifPresent(version -> builds.add(version.buildId));
    }

    TablePolicy policy = table.getPolicy();
    table.getVersions().reversed().stream()
        .filter(version -> !version.hasFlag(Flag.PURGED) && !version.hasFlag(Flag.BUILD_DELETED))
        .filter(version -> !version.datasetVersion.isSuppression())
        .filter(version ->
            cluster.clock.getEpochMillis() - version.publication.requestedAtMillis()
                < policy.retainedBuildAgeMillis())
        .map(version -> version.buildId)
        .distinct()
        .limit(policy.retainedBuildCount())
        .forEach(builds::add);
    return builds;
  }

  public boolean isPlaced(String tableName, BuildId buildId) {
    Placement placement = cluster.placements.get(buildId);
    return placement != null && placement.table.equals(tableName);
  }

  private Set<BuildId> getWaitingBuilds(String tableName) {
    return publisher.getWaitingRequests().stream()
        .filter(request -> request.table().equals(tableName))
        .map(PublishResult::buildId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the builds of the placed versions and waiting publishes, or else the staged build. */
  public Set<BuildId> getPurgeCutoffBuilds(String tableName) {
    Set<BuildId> builds = getWaitingBuilds(tableName);
    Table table = cluster.tables.get(tableName);
    if (table != null) {
      table.getPlacedVersions().forEach(version -> builds.add(version.buildId));
      StagedBuildRecord staged = table.findStagedBuild();
      if (builds.isEmpty() && staged != null) {
        builds.add(staged.build().buildId());
      }
    }
    return builds;
  }

  public Map<String, Set<BuildId>> getExpiredBuilds() {

    Map<String, Set<BuildId>> expiredBuilds = new TreeMap<>();
    for (Table table : cluster.tables.values()) {
      Set<BuildId> buildsToKeep = getBuildsToKeep(table.name);
      for (Version version : table.getVersions()) {
        if (!version.hasFlag(Flag.BUILD_DELETED) && !buildsToKeep.contains(version.buildId)) {
          expiredBuilds.computeIfAbsent(table.name, _ -> new TreeSet<>()).add(version.buildId);
        }
      }
    }
    return expiredBuilds;
  }

  public void markBuildsDeleted(Table table, Set<BuildId> builds) {
    table.getVersions().stream()
        .filter(version -> builds.contains(version.buildId))
        .forEach(version -> version.addFlag(Flag.BUILD_DELETED));
  }

  /** Throws if the build that was to replace the served data did not go live. */
  public void checkLastPublish(Table table) {
    PublishRejection failure = table.toRecord().findFailedPublish();
    if (failure != null
        && failure.reason().equals(TableRecord.UNFINISHED_REASON)
        && getWaitingBuilds(table.name).contains(failure.buildId())) {
      return;
    }
    if (failure != null && table.findCurrentVersion() == null && hasFormerlyLiveBuild(table)) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Cannot purge table %s: the publish of build %s failed (%s) and no version is served, so every build would be deleted. Publish a build, roll back, drop the table or use --force"
              .formatted(table.name, failure.buildId(), failure.reason()));
    }
    if (failure != null && table.findCurrentVersion() != null) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Cannot purge table %s: the publish of build %s failed (%s), so the data that it was to replace is still served. Publish a build, or use --force to purge the builds that are not served"
              .formatted(table.name, failure.buildId(), failure.reason()));
    }
  }

  /** A version that a restore knows only from its publish record may have been live too. */
  private static boolean hasFormerlyLiveBuild(Table table) {
    return table.getVersions().stream()
        .filter(version -> !version.isDropped() && !version.hasFlag(Flag.PURGED))
        .map(version -> version.toRecord().outcome())
        .anyMatch(outcome -> outcome == SwapOutcome.LIVE || outcome == SwapOutcome.SUPERSEDED);
  }

  /** Returns the builds that no earlier purge had marked. */
  public List<BuildId> purgeTable(Table table) {
    Set<BuildId> buildsInUse =
        table.getPlacedVersions().stream()
            .filter(version -> version.getState() != VersionState.RETAINED)
            .map(version -> version.buildId)
            .collect(Collectors.toSet());
    Set<BuildId> purgedBuilds = new LinkedHashSet<>();
    for (Version version : table.getVersions()) {
      if (!buildsInUse.contains(version.buildId)) {
        if (!version.hasFlag(Flag.PURGED)) {
          version.addFlag(Flag.PURGED);
          purgedBuilds.add(version.buildId);
        }
        if (version.getState() == VersionState.RETAINED) {
          version.datasetVersion.evictFiles();
        }
      }
    }
    StagedBuildRecord staged = table.findStagedBuild();
    if (staged != null
        && (purgedBuilds.contains(staged.build().buildId())
            || table.getPlacedVersions().stream()
                .anyMatch(version ->
                    version.publication.build().builtAtMillis()
                        > staged.build().builtAtMillis()))) {
      table.replaceStagedBuild(null);
      cluster.events.addWarning(
          "Purged the staged build %s of table %s", staged.build().buildId(), table.name);
      purgedBuilds.add(staged.build().buildId());
    }
    cluster.updatePlacementRoles();
    cluster.events.addInfo("Purged %d builds of table %s", purgedBuilds.size(), table.name);
    return List.copyOf(purgedBuilds);
  }

  /**
   * Returns the servers that report a purged or unplaced build of {@code table}, or whose files are
   * unknown: they are unreachable, decommissioned or have an unscanned disk.
   */
  public List<String> getPurgePendingServerIds(Table table) {
    Set<BuildId> purgedBuilds =
        table.getVersions().stream()
            .filter(version -> version.hasFlag(Flag.PURGED))
            .map(version -> version.buildId)
            .collect(Collectors.toSet());
    boolean mayHaveObsoleteFiles = !purgedBuilds.isEmpty() || table.hasDiscardedStagedBuild();
    Predicate<BuildReport> isObsolete =
        report ->
            purgedBuilds.contains(report.buildId()) || !isPlaced(table.name, report.buildId());
    Stream<String> memberIds =
        cluster.fleet.getServers().stream()
            .filter(server -> {
              if (!server.isLive()) {
                return mayHaveObsoleteFiles;
              }
              Heartbeat heartbeat = requireNonNull(server.heartbeat);
              return server.getBuildReports(table.name).stream().anyMatch(isObsolete)
                  || (heartbeat.hasUnscannedDisk() && mayHaveObsoleteFiles);
            })
            .map(server -> server.id);
    return Stream.concat(
            memberIds,
            cluster.fleet.getUnerasedServerIds(table.name).filter(_ -> mayHaveObsoleteFiles))
        .sorted()
        .toList();
  }
}

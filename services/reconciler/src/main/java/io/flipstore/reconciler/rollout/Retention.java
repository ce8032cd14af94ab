package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  public Set<BuildId> getBuildsToKeep() {
    Set<BuildId> builds = new TreeSet<>(cluster.placements.keySet());
    publisher.getWaitingRequests().forEach(request -> builds.add(request.buildId()));
    for (Dataset dataset : cluster.datasets.values()) {
      DatasetVersion target = Rollbacks.findDefaultTarget(dataset);
      if (target != null
          && target.getTableVersions().stream()
              .noneMatch(version -> version.hasFlag(Flag.PURGED))) {
        builds.addAll(target.getBuildIds());
      }
    }
    for (Table table : cluster.tables.values()) {

      TablePolicy policy = table.getPolicy();
      table.getVersions().reversed().stream()
          .filter(version -> !version.hasFlag(Flag.PURGED) && !version.hasFlag(Flag.BUILD_DELETED))
          .filter(version ->
              cluster.clock.getEpochMillis() - version.publication.requestedAtMillis()
                  < policy.retainedBuildAgeMillis())
          .map(version -> version.buildId)
          .distinct()
          .limit(policy.retainedBuildCount())
          .forEach(builds::add);
    }
    return builds;
  }

  /** Returns the builds of the placed versions and waiting publishes, or else the staged build. */
  public Set<BuildId> getPurgeCutoffBuilds(String tableName) {
    Set<BuildId> builds =
        publisher.getWaitingRequests().stream()
            .filter(request -> request.table().equals(tableName))
            .map(request -> request.buildId())
            .collect(Collectors.toCollection(TreeSet::new));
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
    Set<BuildId> buildsToKeep = getBuildsToKeep();
    Map<String, Set<BuildId>> expiredBuilds = new TreeMap<>();
    for (Table table : cluster.tables.values()) {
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

  public List<BuildId> purgeTable(Table table) {
    Set<BuildId> buildsInUse =
        table.getPlacedVersions().stream()
            .filter(version -> version.getState() != VersionState.RETAINED)
            .map(version -> version.buildId)
            .collect(Collectors.toSet());
    Set<BuildId> purgedBuilds = new LinkedHashSet<>();
    for (Version version : table.getVersions()) {
      if (!buildsInUse.contains(version.buildId)) {
        version.addFlag(Flag.PURGED);
        if (version.getState() == VersionState.RETAINED) {
          version.datasetVersion.evictFiles();
        }
        purgedBuilds.add(version.buildId);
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
            purgedBuilds.contains(report.buildId())
                || (report.table().equals(table.name)
                    && !cluster.placements.containsKey(report.buildId()));
    Stream<String> memberIds =
        cluster.fleet.getServers().stream()
            .filter(server -> {
              if (!server.isLive()) {
                return mayHaveObsoleteFiles;
              }
              Heartbeat heartbeat = requireNonNull(server.heartbeat);
              return heartbeat.builds().stream().anyMatch(isObsolete)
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

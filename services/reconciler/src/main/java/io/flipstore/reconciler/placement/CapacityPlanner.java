package io.flipstore.reconciler.placement;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.rollout.Dataset;
import io.flipstore.reconciler.rollout.DatasetVersion;
import io.flipstore.runtime.ByteSize;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds disk space for a build, and estimates how long downloads take. */
public final class CapacityPlanner {
  private final Cluster cluster;
  private final TurnScheduler turns;

  public CapacityPlanner(Cluster cluster, TurnScheduler turns) {
    this.cluster = cluster;
    this.turns = turns;
  }

  /**
   * Plans a copy of each build for every group of the active zones, evicting as few retained
   * versions as that needs. The {@link Rebalancer} places those of a filling zone.
   *
   * @param builds by table name
   * @param keptBuilds the builds that the request needs, whose disk space never counts as free
   * @param replacedBuilds the builds that the request removes from the servers
   */
  public CapacityPlan planBuilds(
      NavigableMap<String, BuildDescription> builds,
      Set<BuildId> keptBuilds,
      Set<BuildId> replacedBuilds) {
    List<Placement> placements = new ArrayList<>();
    builds.forEach((table, build) ->
        placements.add(
            Objects.requireNonNullElseGet(
                cluster.placements.get(build.buildId()),
                () ->
                    new Placement(
                        table, build.buildId(), build.formatVersion(), build.partitionBytes()))));
    List<DatasetVersion> evictable =
        getEvictableVersions(cluster.findDataset(builds.firstKey()), keptBuilds);
    Set<BuildId> freedBuilds = new HashSet<>(replacedBuilds);
    freedBuilds.removeAll(keptBuilds);
    CapacityPlan best = planWithEvictions(placements, List.of(), freedBuilds);
    for (int count = 1; count <= evictable.size() && !best.getFullGroups().isEmpty(); count++) {
      List<DatasetVersion> evicted = evictable.subList(0, count);
      freedBuilds.addAll(getExclusiveBuilds(evicted));
      freedBuilds.removeAll(keptBuilds);
      CapacityPlan plan = planWithEvictions(placements, evicted, freedBuilds);
      if (plan.getFullGroups().size() < best.getFullGroups().size()) {
        best = plan;
      }
    }
    return best;
  }

  /** Applies a plan. The caller must then reserve a version for the builds, or stage them. */
  public void applyPlan(CapacityPlan plan) {
    plan.evictedVersions().forEach(version -> RetainedFiles.evictVersion(cluster, version));

    for (CapacityPlan.Build build : plan.builds()) {
      Placement placement = build.placement();
      for (ReplicaGroup group : build.fullGroups()) {
        cluster.events.addWarning(
            "Build %s of table %s does not fit in %s", placement.buildId, placement.table, group);
      }
      build.copies().forEach(placement::addCopy);
      cluster.placements.put(placement.buildId, placement);
    }
  }

  /** Returns the time that the slowest zone needs, given the time that each server needs. */
  public long estimateTransferMillis(ToLongFunction<Server> serverMillis) {
    long slowestMillis = 0;
    for (Zone zone : cluster.fleet.getActiveZones()) {
      LongSummaryStatistics groupMillis =
          zone.getGroups().stream()
              .mapToLong(group ->
                  group.servers.stream()
                      .filter(Server::isEligible)
                      .mapToLong(serverMillis)
                      .max()
                      .orElse(0))
              .summaryStatistics();
      long zoneMillis = groupMillis.getMax();
      if (turns.usesTurns(zone)) {
        long turnCount = groupMillis.getSum() / cluster.timing.turnMillis;
        zoneMillis =
            groupMillis.getSum()
                + turnCount * Timing.getTurnOverheadMillis(cluster.getRoundTripMillis());
      }
      slowestMillis = Math.max(slowestMillis, zoneMillis);
    }
    return slowestMillis;
  }

  /** Returns the time from the end of the downloads until an idle table's old version retires. */
  public long estimateFlipMillis() {
    return (cluster.fleet.getActiveZones().size() + 1) * cluster.getRoundTripMillis()
        + cluster.settings.drainTime().toMillis();
  }

  /**
   * Returns the retained versions that free space, those of {@code dataset} first and then the
   * oldest.
   */
  private List<DatasetVersion> getEvictableVersions(
      @Nullable Dataset dataset, Set<BuildId> keptBuilds) {
    return cluster.datasets.values().stream()
        .flatMap(other -> other.getVersionsInState(VersionState.RETAINED).stream())
        .filter(version -> !keptBuilds.containsAll(getExclusiveBuilds(List.of(version))))
        .sorted(
            Comparator.<DatasetVersion, Boolean>comparing(
                    version -> !version.getDataset().equals(dataset))
                .thenComparingLong(version ->
                    version.getTableVersions().getFirst().publication.build().builtAtMillis()))
        .toList();
  }

  /** Returns the builds of {@code versions} that are not staged and that no other version uses. */
  private static Set<BuildId> getExclusiveBuilds(List<DatasetVersion> versions) {
    return versions.stream()
        .flatMap(version -> version.getTableVersions().stream())
        .filter(version ->
            !version.table.isStaged(version.buildId)
                && version.table.getPlacedVersions().stream()
                    .noneMatch(other ->
                        other.buildId.equals(version.buildId)
                            && !versions.contains(other.datasetVersion)))
        .map(version -> version.buildId)
        .collect(Collectors.toSet());
  }

  /** Returns whether a placed build belongs to no version. */
  public boolean isOnlyStaged(BuildId buildId) {
    return cluster
        .getTable(requireNonNull(cluster.placements.get(buildId)).table)
        .getPlacedVersions()
        .stream()
        .noneMatch(version -> version.buildId.equals(buildId));
  }

  private CapacityPlan planWithEvictions(
      List<Placement> placements, List<DatasetVersion> evictedVersions, Set<BuildId> freedBuilds) {
    Map<Server, Long> plannedBytes = new HashMap<>();
    List<CapacityPlan.Build> builds = new ArrayList<>();
    String shortage = null;
    long maxPartitionBytes = getMaxPartitionBytes(placements);
    for (Placement placement : placements) {
      CapacityPlan.Build build =
          planCopies(placement, freedBuilds, plannedBytes, maxPartitionBytes);
      build.addBytesTo(plannedBytes);
      builds.add(build);
      shortage = shortage != null ? shortage : findShortage(build, placements);
    }
    return new CapacityPlan(builds, evictedVersions, shortage);
  }

  private static long getMaxPartitionBytes(List<Placement> placements) {
    return placements.stream().mapToLong(placement -> placement.maxPartitionBytes).max().orElse(0);
  }

  private CapacityPlan.Build planCopies(
      Placement placement,
      Set<BuildId> freedBuilds,
      Map<Server, Long> plannedBytes,
      long maxPartitionBytes) {
    Map<ReplicaGroup, List<Server>> copies = new LinkedHashMap<>();
    Placement predecessor =
        PlacementPlanner.findPredecessor(placement, cluster.placements.values());
    List<ReplicaGroup> fullGroups = new ArrayList<>();
    for (Zone zone : cluster.fleet.getActiveZones()) {
      for (ReplicaGroup group : zone.getGroups()) {
        if (!placement.hasCopy(group) && !group.getPlacementTargets().isEmpty()) {
          List<Server> owners =
              PlacementPlanner.planCopy(
                  placement, predecessor, group, freedBuilds, plannedBytes, maxPartitionBytes);
          if (owners == null) {
            fullGroups.add(group);
          } else {
            copies.put(group, owners);
          }
        }
      }
    }
    return new CapacityPlan.Build(placement, copies, fullGroups);
  }

  private @Nullable String findShortage(CapacityPlan.Build build, List<Placement> placements) {
    return build.fullGroups().stream()
        .filter(full ->
            full.zone.getGroups().stream()
                .noneMatch(
                    group -> build.copies().containsKey(group) || build.placement().hasCopy(group)))
        .findFirst()
        .map(group -> describeShortage(placements, group))
        .orElse(null);
  }

  /** Returns the builds that a new version of the dataset would remove from servers. */
  public Set<BuildId> getSupersededBuilds(String datasetName) {
    Dataset dataset = cluster.findDataset(datasetName);
    return dataset == null
        ? Set.of()
        : getExclusiveBuilds(dataset.getVersionsInState(VersionState.STAGING));
  }

  private String describeShortage(List<Placement> placements, ReplicaGroup group) {
    long freeBytes = 0;
    for (Server server : group.getPlacementTargets()) {
      long retainedBytes = RetainedFiles.getRetainedBytes(server);

      freeBytes +=
          Math.max(
              0,
              DiskSpace.computeFreeBytes(server, getMaxPartitionBytes(placements), retainedBytes));
    }
    LongSummaryStatistics sizes =
        placements.stream()
            .filter(placement -> !placement.hasCopy(group))
            .flatMap(placement -> placement.partitionBytes.stream())
            .mapToLong(Long::longValue)
            .summaryStatistics();
    List<String> stagedTables =
        cluster.tables.values().stream()
            .filter(table -> table.findStagedBuild() != null)
            .map(table -> table.name)
            .toList();
    return "not enough disk space: a copy needs %s in %d partitions, and %s has %s free beside the live versions%s. Each partition, of up to %s, must fit on one disk%s"
        .formatted(
            ByteSize.format(sizes.getSum()),
            sizes.getCount(),
            group,
            ByteSize.format(freeBytes),
            stagedTables.isEmpty()
                ? ""
                : " and the staged builds of "
                    + String.join(", ", stagedTables)
                    + "; 'flipstore unstage TABLE' removes one",
            ByteSize.format(sizes.getMax()),
            group.servers.stream()
                .flatMap(server ->
                    server.getDiskProblems().stream()
                        .map(problem -> ". Server " + server.id + ": " + problem))
                .findFirst()
                .orElse(""));
  }
}

package io.flipstore.reconciler.placement;

import static java.util.Objects.requireNonNull;

import io.flipstore.control.status.VersionStage;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.service.ByteSize;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Finds disk space for a build, and estimates how long downloads take. */
public final class CapacityPlanner {
  private final Cluster cluster;
  private final TurnScheduler turns;

  public CapacityPlanner(Cluster cluster, TurnScheduler turns) {
    this.cluster = cluster;
    this.turns = turns;
  }

  /** Plans a copy for every group, evicting as few retained versions as that needs. */
  public CapacityPlan planBuild(String table, BuildDescription build) {
    Placement placement = cluster.placements.get(build.buildId());
    if (placement == null) {
      placement =
          new Placement(table, build.buildId(), build.formatVersion(), build.partitionBytes());
    }
    List<Version> evictable = getEvictableVersions(placement);
    CapacityPlan best = planWithEvictions(placement, List.of());
    for (int count = 1; count <= evictable.size() && !best.fullGroups().isEmpty(); count++) {
      CapacityPlan plan = planWithEvictions(placement, evictable.subList(0, count));
      if (plan.fullGroups().size() < best.fullGroups().size()) {
        best = plan;
      }
    }
    return best;
  }

  /** Applies a plan. The caller must then reserve a version for the build. */
  public void applyPlan(CapacityPlan plan) {
    for (Version version : plan.evictedVersions()) {
      version.setStage(VersionStage.REMOVED);
      cluster.events.addInfo("Evicted the files of %s to free disk space", version);
    }
    for (ReplicaGroup group : plan.fullGroups()) {
      cluster.events.addWarning(
          "Build %s of table %s does not fit in %s",
          plan.placement().buildId, plan.placement().table, group);
    }
    plan.copies().forEach(plan.placement()::addCopy);
    cluster.placements.put(plan.placement().buildId, plan.placement());
  }

  /** Returns the time that the slowest zone needs, given the time that each server needs. */
  public long estimateTransferMillis(ToLongFunction<Server> serverMillis) {
    long slowestMillis = 0;
    for (Zone zone : cluster.fleet.getZones()) {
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
    return (cluster.fleet.getZones().size() + 1) * cluster.getRoundTripMillis()
        + cluster.settings.drainTime().toMillis();
  }

  /** Returns the retained versions, the table's own first and then the oldest. */
  private List<Version> getEvictableVersions(Placement placement) {
    return cluster.tables.values().stream()
        .flatMap(table -> table.getVersionsInStage(VersionStage.RETAINED).stream())
        .filter(version ->
            !version.buildId.equals(placement.buildId)
                && isOnlyRetained(cluster.getPlacement(version)))
        .sorted(
            Comparator.<Version, Boolean>comparing(
                    version -> !version.table.name.equals(placement.table))
                .thenComparingLong(version -> version.publication.build().builtAtMillis()))
        .toList();
  }

  private static boolean isOnlyRetained(Placement placement) {
    return !placement.getRole().isServed() && !placement.getRole().isNewest();
  }

  private CapacityPlan planWithEvictions(Placement placement, List<Version> evictedVersions) {
    Set<BuildId> freedBuilds = new HashSet<>(getSupersededBuilds(placement.table));
    evictedVersions.forEach(version -> freedBuilds.add(version.buildId));
    Map<ReplicaGroup, List<Server>> copies = new LinkedHashMap<>();
    Placement predecessor =
        PlacementPlanner.findPredecessor(placement, cluster.placements.values());
    List<ReplicaGroup> fullGroups = new ArrayList<>();
    for (Zone zone : cluster.fleet.getZones()) {
      for (ReplicaGroup group : zone.getGroups()) {
        if (!placement.hasCopy(group) && !group.getPlacementTargets().isEmpty()) {
          List<Server> owners =
              PlacementPlanner.planCopy(placement, predecessor, group, freedBuilds);
          if (owners == null) {
            fullGroups.add(group);
          } else {
            copies.put(group, owners);
          }
        }
      }
    }
    String shortage =
        fullGroups.stream()
            .filter(full ->
                full.zone.getGroups().stream()
                    .noneMatch(group -> copies.containsKey(group) || placement.hasCopy(group)))
            .findFirst()
            .map(group -> describeShortage(placement, group))
            .orElse(null);
    return new CapacityPlan(placement, copies, evictedVersions, fullGroups, shortage);
  }

  /** Returns the builds that a new version of {@code tableName} would remove from servers. */
  public Set<BuildId> getSupersededBuilds(String tableName) {
    Table table = cluster.tables.get(tableName);
    Version staged = table == null ? null : table.findNewest(VersionStage.STAGING);
    boolean isOnlyStaged =
        staged != null
            && staged.table.getPlacedVersions().stream()
                    .filter(version -> version.buildId.equals(staged.buildId))
                    .count()
                == 1;
    return isOnlyStaged ? Set.of(requireNonNull(staged).buildId) : Set.of();
  }

  private static String describeShortage(Placement placement, ReplicaGroup group) {
    long freeBytes = 0;
    for (Server server : group.getPlacementTargets()) {
      long retainedBytes =
          server.allocations.getAll().stream()
              .filter(allocation -> isOnlyRetained(allocation.placement))
              .mapToLong(Allocation::getAssignedBytes)
              .sum();
      freeBytes += Math.max(0, server.getUnassignedBytes() + retainedBytes);
    }
    long sizeBytes = placement.partitionBytes.stream().mapToLong(Long::longValue).sum();
    return "not enough disk space: a copy needs %s in %d partitions, and %s has %s free beside the live versions"
        .formatted(
            ByteSize.format(sizeBytes),
            placement.getPartitionCount(),
            group,
            ByteSize.format(freeBytes));
  }
}

package io.flipstore.reconciler.placement;

import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives new replica groups their copies, and moves partitions from full servers to empty ones. */
public final class Rebalancer {
  private static final long INTERVAL_MILLIS = 1_000;
  private static final int MAX_MOVES_PER_GROUP_AND_RUN = 1_000;
  private static final double MAX_LOAD_RATIO = 1.08;
  private static final double MIN_LOAD_RATIO = 0.85;

  private static final Comparator<Server> LOAD_ORDER =
      Comparator.<Server>comparingLong(server -> server.allocations.getLoadBytes())
          .thenComparingInt(server -> server.number);

  private final Cluster cluster;
  private final RetainedFiles retainedFiles;
  private long lastRunMillis = Timing.DISTANT_PAST;

  public Rebalancer(Cluster cluster, RetainedFiles retainedFiles) {
    this.cluster = cluster;
    this.retainedFiles = retainedFiles;
  }

  public void rebalanceGroups() {
    if (cluster.nowMillis - lastRunMillis < INTERVAL_MILLIS
        || !cluster.fleet.isSettled(cluster.nowMillis, cluster.settings.settleTime())) {
      return;
    }
    lastRunMillis = cluster.nowMillis;
    for (Zone zone : cluster.fleet.getZones()) {
      for (ReplicaGroup group : zone.getGroups()) {
        List<Server> servers = group.getPlacementTargets();
        if (zone.isReachable && zone.getState() != ZoneState.LEAVING && !servers.isEmpty()) {
          addMissingCopies(group);
          if (!zone.isUnstable && servers.stream().allMatch(this::allowsRebalancing)) {
            balanceLoads(group, servers);
          }
        }
      }
    }
  }

  private boolean allowsRebalancing(Server server) {
    return server.isEligible() && cluster.nowMillis >= server.progress.rebalanceStartMillis;
  }

  private void addMissingCopies(ReplicaGroup group) {
    for (Placement placement : cluster.placements.values()) {
      if (placement.getRole().isServed() && !placement.hasCopy(group)) {
        Placement predecessor =
            PlacementPlanner.findPredecessor(placement, cluster.placements.values());
        List<Server> owners =
            PlacementPlanner.planCopy(
                placement, predecessor, group, Set.of(), Map.of(), placement.maxPartitionBytes);
        if (owners != null) {
          placement.addCopy(group, owners);
          cluster.events.addInfo("Placed a copy of table %s in %s", placement.table, group);
        } else {
          retainedFiles.requestSpace(group, placement);
        }
      }
    }
  }

  private void balanceLoads(ReplicaGroup group, List<Server> servers) {
    LongSummaryStatistics loads =
        servers.stream().mapToLong(server -> server.allocations.getLoadBytes()).summaryStatistics();
    double meanBytes = loads.getAverage();
    if (loads.getMax() <= meanBytes * MAX_LOAD_RATIO
        && loads.getMin() >= meanBytes * MIN_LOAD_RATIO) {
      return;
    }
    PriorityQueue<Server> sources = new PriorityQueue<>(LOAD_ORDER.reversed());
    PriorityQueue<Server> targets = new PriorityQueue<>(LOAD_ORDER);
    for (Server server : servers) {
      if (server.allocations.getLoadBytes() > meanBytes) {
        sources.add(server);
      } else if (cluster.nowMillis >= server.progress.moveBackoffEndMillis) {
        targets.add(server);
      }
    }
    int moveCount = 0;
    while (moveCount < MAX_MOVES_PER_GROUP_AND_RUN && !sources.isEmpty() && !targets.isEmpty()) {
      Server source = sources.remove();
      PartitionAssignment assignment = findMove(source, targets.element(), meanBytes);
      if (assignment != null) {
        Server target = targets.remove();
        if (DiskSpace.canStorePartition(target, assignment.getSizeBytes())) {
          moveAssignment(assignment, target);
          moveCount++;
          targets.add(target);
        }
        sources.add(source);
      }
    }
    if (moveCount > 0) {
      cluster.events.addInfo("Moving %d partitions to balance %s", moveCount, group);
    }
  }

  private static void moveAssignment(PartitionAssignment assignment, Server target) {
    Allocation previousCandidate = assignment.findCandidate();
    assignment.addCandidate(target, previousCandidate == null || assignment.isMove);
    if (previousCandidate != null) {
      assignment.removeReplica(previousCandidate);
    }
  }

  /**
   * Returns a partition whose move balances both the bytes and one table's partition counts. One
   * that {@code source} has yet to receive comes first, since it is then downloaded only once.
   */
  private static @Nullable PartitionAssignment findMove(
      Server source, Server target, double meanBytes) {
    long sourceBytes = source.allocations.getLoadBytes();
    long targetBytes = target.allocations.getLoadBytes();
    // A move that would only exchange the two loads, or overfill the target, is not worth its copy.
    double maxSizeBytes = (sourceBytes - targetBytes) / 1.5;
    if (sourceBytes <= meanBytes * MAX_LOAD_RATIO) {
      maxSizeBytes = Math.min(maxSizeBytes, meanBytes - targetBytes);
    }
    PartitionAssignment incoming =
        findMostUnevenAssignment(
            source, target, maxSizeBytes, allocation -> allocation.findIncomingAssignment(target));
    return incoming != null
        ? incoming
        : findMostUnevenAssignment(source, target, maxSizeBytes, Allocation::findMovableAssignment);
  }

  private static @Nullable PartitionAssignment findMostUnevenAssignment(
      Server source,
      Server target,
      double maxSizeBytes,
      Function<Allocation, @Nullable PartitionAssignment> chooser) {
    PartitionAssignment best = null;
    int bestExcessCount = 0;
    for (Allocation allocation : source.allocations.getAll()) {
      Placement.Role role = allocation.placement.getRole();
      int excessCount =
          allocation.getProjectedCount()
              - target.allocations.getProjectedCount(allocation.placement.buildId);
      if (role.isServed() && role.isNewest() && excessCount > bestExcessCount) {
        PartitionAssignment assignment = chooser.apply(allocation);
        if (assignment != null && assignment.getSizeBytes() <= maxSizeBytes) {
          best = assignment;
          bestExcessCount = excessCount;
        }
      }
    }
    return best;
  }
}

package io.flipstore.reconciler.placement;

import static java.util.Objects.requireNonNull;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Gives a partition a candidate when its owner is lost, draining or holding a swap back, and
 * decides which of the two keeps it. A serving replica is removed only after its replacement serves
 * and clients have had time to learn so.
 *
 * <p>A partition that none of several replicas could download is left alone, because the blob store
 * is the likely cause.
 */
public final class Repairer {
  /** Fewer servers than this may well be stalled for reasons of their own. */
  private static final int MIN_COPIES_TO_SUSPECT_BLOB_STORE = 4;

  /** Bounds the duration of a tick and the size of its commit. */
  private static final int MAX_ALLOCATIONS_PER_TICK = 40;

  private static final int MAX_HANDOVERS_PER_TICK = 2_000;

  private final Queue<GroupCopy> unresolvedCopies = new ArrayDeque<>();
  private final Cluster cluster;
  private final RetainedFiles retainedFiles;

  public Repairer(Cluster cluster, RetainedFiles retainedFiles) {
    this.cluster = cluster;
    this.retainedFiles = retainedFiles;
  }

  public void repairAssignments() {
    resolveCandidates();
    int changedCount = 0;
    for (Server server : cluster.fleet.getServers()) {
      if (needsReassignment(server)) {
        for (Allocation allocation : server.allocations.getAll()) {
          if (changedCount < MAX_ALLOCATIONS_PER_TICK
              && allocation.placement.getRole().isServed()
              && allocation.getProjectedCount() > 0) {
            changedCount += addCandidates(allocation) ? 1 : 0;
          }
        }
      }
    }
  }

  /**
   * Returns the best server to take over a partition, other than its owner and its candidate, or
   * null if none is eligible and has disk space. What a swap needs from a slow or failed server
   * goes where it will be finished first, and anything else where it balances the group.
   */
  public @Nullable Server findTarget(PartitionAssignment assignment) {
    Allocation owner = assignment.getOwner();
    Allocation candidate = assignment.findCandidate();
    boolean isDelayingSwap = owner.placement.getRole().isSwapping() && owner.server.isExpected();
    return owner.server.group.servers.stream()
        .filter(server ->
            !server.equals(owner.server) && (candidate == null || !server.equals(candidate.server)))
        .filter(server ->
            server.isEligible() && DiskSpace.canStorePartition(server, assignment.getSizeBytes()))
        .min(
            Comparator.<Server, Boolean>comparing(server -> server.progress.isStraggler)
                .thenComparing(this::isPenalized)
                .thenComparingLong(server ->
                    isDelayingSwap
                        ? TailBalancer.predictFinishMillis(server, assignment.getSizeBytes())
                        : 0)
                .thenComparingInt(
                    server -> server.allocations.getProjectedCount(owner.placement.buildId))
                .thenComparingLong(server -> server.allocations.getLoadBytes()))
        .orElse(null);
  }

  private @Nullable Server findTargetOrRequestSpace(PartitionAssignment assignment) {
    Server target = findTarget(assignment);
    if (target == null) {
      assignment.getOwner().server.group.servers.stream()
          .filter(server ->
              assignment.getAllocations().stream()
                  .noneMatch(replica -> replica.server.equals(server)))
          .forEach(server -> retainedFiles.requestSpace(server, assignment.getSizeBytes()));
    }
    return target;
  }

  /** Continues where the previous tick stopped. */
  private void resolveCandidates() {
    if (unresolvedCopies.isEmpty()) {
      cluster
          .placements
          .values()
          .forEach(placement -> unresolvedCopies.addAll(placement.getCopies()));
    }
    for (int count = 0; count < MAX_HANDOVERS_PER_TICK && !unresolvedCopies.isEmpty(); ) {
      List<PartitionAssignment> handovers = unresolvedCopies.remove().getHandovers();
      handovers.forEach(this::resolveCandidate);
      count += handovers.size();
    }
  }

  /** Returns whether it added any. */
  private boolean addCandidates(Allocation allocation) {
    int count = 0;
    for (PartitionAssignment assignment : allocation.getAssignments()) {
      if (assignment.findCandidate() == null && needsCandidate(assignment)) {
        Server target = findTargetOrRequestSpace(assignment);
        if (target == null || !isImprovement(allocation.server, target)) {
          break;
        }
        assignment.addCandidate(target, false);
        count++;
      }
    }
    if (count > 0) {
      cluster.events.addInfo(
          "Assigned %d partitions of table %s on server %s to other servers of its group",
          count, allocation.placement.table, allocation.server.id);
    }
    return count > 0;
  }

  private boolean needsCandidate(PartitionAssignment assignment) {
    Allocation owner = assignment.getOwner();
    Server server = owner.server;
    if (!server.isExpected()) {
      return true;
    }
    if (!server.hasFailed()) {
      return !owner.isReady(assignment.partition) && !isWaitingForBlobStore(assignment);
    }
    if (server.hasCrashed() && !hasReplicaInZone(owner, assignment.partition)) {
      return true;
    }
    // During the grace period, a failed server keeps everything else that no swap is waiting for.
    return owner.placement.getRole().isSwapping()
        && (!owner.isReady(assignment.partition)
            || !hasHealthyOwnerInZone(owner, assignment.partition));
  }

  /**
   * Returns whether none of many replicas has the partition yet. The blob store is then the likely
   * bottleneck, and a candidate would only take bandwidth from the running downloads.
   */
  private boolean isWaitingForBlobStore(PartitionAssignment assignment) {
    int copyCount = 0;
    for (Zone zone : cluster.fleet.getZones()) {
      for (GroupCopy copy : assignment.getOwner().placement.getCopies(zone)) {
        PartitionAssignment replica = copy.getAssignment(assignment.partition);
        if (replica.isServedBy(_ -> true)) {
          return false;
        }
        copyCount += replica.getOwner().server.isEligible() ? 1 : 0;
      }
    }
    return copyCount >= MIN_COPIES_TO_SUSPECT_BLOB_STORE;
  }

  /** Returns whether a running server of the zone has the partition or is assigned to get it. */
  private static boolean hasReplicaInZone(Allocation allocation, int partition) {
    return allocation.placement.getCopies(allocation.server.zone).stream()
        .flatMap(copy -> copy.getAssignment(partition).getAllocations().stream())
        .anyMatch(replica -> replica.server.isServing());
  }

  private static boolean hasHealthyOwnerInZone(Allocation allocation, int partition) {
    return allocation.placement.getCopies(allocation.server.zone).stream()
        .map(copy -> copy.getAssignment(partition).getOwner())
        .anyMatch(owner ->
            owner.server.isEligible()
                && (owner.isReady(partition) || !owner.server.progress.isStraggler));
  }

  private void resolveCandidate(PartitionAssignment assignment) {
    Allocation owner = assignment.getOwner();
    Allocation candidate = requireNonNull(assignment.findCandidate());
    boolean canOwnerStay = canKeepPartition(owner, assignment.partition);
    boolean canCandidateStay = canKeepPartition(candidate, assignment.partition);
    if (canCandidateStay && (assignment.isMove || !canOwnerStay)) {
      finishHandoverIfSafe(assignment, candidate);
    } else if (!owner.placement.getRole().isServed()) {
      assignment.finishHandover(owner);
    } else if (canOwnerStay && (!assignment.isMove || isFaulty(candidate.server))) {
      finishHandoverIfSafe(assignment, owner);
    } else {
      assignment.handoverStartMillis = Timing.DISTANT_FUTURE;
      if (needsReassignment(candidate.server)) {
        replaceCandidate(assignment, candidate);
      }
    }
  }

  /**
   * A rollback gives a build a second version, and a replica must be able to answer both. Its
   * leases must not be about to end: under a new leader, those of the replica that it replaces can
   * last longer.
   */
  private boolean canKeepPartition(Allocation allocation, int partition) {
    return allocation.server.isEligible()
        && allocation.isReady(partition)
        && cluster.getTable(allocation.placement.table).getPlacedVersions().stream()
            .filter(version ->
                version.isServed() && version.buildId.equals(allocation.placement.buildId))
            .allMatch(version ->
                allocation.server.hasLeaseUntil(
                    version, cluster.nowMillis + cluster.timing.rollbackMarginMillis));
  }

  private void replaceCandidate(PartitionAssignment assignment, Allocation candidate) {
    Server target = findTargetOrRequestSpace(assignment);
    boolean isOnlySlow = candidate.server.isEligible() && !candidate.server.progress.isStalled();
    if (target != null
        && isImprovement(candidate.server, target)
        && !(isOnlySlow && isPenalized(target))) {
      assignment.addCandidate(target, false);
      if (!candidate.placement.isListedReady(candidate, assignment.partition)) {
        assignment.removeReplica(candidate);
      }
    }
  }

  /** A straggler may be stalled on one corrupt file only, so it is better than a failed server. */
  private static boolean isImprovement(Server current, Server target) {
    return !target.progress.isStraggler || current.hasFailed() || current.isDraining();
  }

  private void finishHandoverIfSafe(PartitionAssignment assignment, Allocation newOwner) {
    if (canRemoveReplicas(assignment, newOwner)) {
      assignment.finishHandover(newOwner);
    }
  }

  private boolean canRemoveReplicas(PartitionAssignment assignment, Allocation newOwner) {
    assignment.handoverStartMillis = Math.min(assignment.handoverStartMillis, cluster.nowMillis);
    long handoverMillis =
        2 * cluster.settings.heartbeatInterval().toMillis()
            + cluster.settings.drainTime().toMillis();
    return assignment
            .getAllocationsExcept(newOwner)
            .noneMatch(
                allocation -> allocation.placement.isListedReady(allocation, assignment.partition))
        || cluster.nowMillis - assignment.handoverStartMillis >= handoverMillis;
  }

  private boolean isPenalized(Server server) {
    return cluster.nowMillis < server.progress.penaltyEndMillis;
  }

  private static boolean needsReassignment(Server server) {
    return server.zone.isReachable
        && isFaulty(server)
        && !(server.zone.isUnstable && server.isExpected());
  }

  private static boolean isFaulty(Server server) {
    return server.hasFailed() || server.isDraining() || server.progress.isStraggler;
  }
}

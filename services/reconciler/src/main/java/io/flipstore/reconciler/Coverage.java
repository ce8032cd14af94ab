package io.flipstore.reconciler;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Which partitions of one version one zone can answer. A replica counts only if its server is live
 * and has reported both the file and a lease on the version.
 */
final class Coverage {
  private final Zone zone;
  private final Placement placement;
  private final List<List<Assignment>> copies;
  private final Predicate<Server> hasLease;

  Coverage(Cluster cluster, Version version, Zone zone) {
    this.zone = zone;
    placement = cluster.getPlacement(version);
    copies = placement.getCopies(zone);
    hasLease = server -> server.hasLease(version);
  }

  /** Returns whether the version is assigned to any group of the zone. */
  boolean isPlaced() {
    return !copies.isEmpty();
  }

  /** Returns whether every partition has a serving replica. */
  boolean isComplete() {
    return getReplicaCounts().allMatch(count -> count > 0);
  }

  int countCoveredPartitions() {
    return (int) getReplicaCounts().filter(count -> count > 0).count();
  }

  /** Returns the number of groups that serve each partition. */
  IntStream getReplicaCounts() {
    return IntStream.range(0, placement.getPartitionCount()).map(this::countReplicas);
  }

  /** Returns whether a healthy server is about to supply a replica that its group lacks. */
  boolean isGrowing() {
    for (Server server : zone.getServers()) {
      Share share = placement.findShare(server);
      if (share == null || !server.isEligible() || server.progress.isStraggler) {
        continue;
      }
      for (int partition :
          hasLease.test(server) ? share.getPendingPartitions() : share.getPartitions()) {
        if (!share.getAssignment(partition).isServedBy(hasLease)) {
          return true;
        }
      }
    }
    return false;
  }

  private int countReplicas(int partition) {
    int count = 0;
    for (List<Assignment> copy : copies) {
      count += copy.get(partition).isServedBy(hasLease) ? 1 : 0;
    }
    return count;
  }
}

package io.flipstore.reconciler.rollout;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.PartitionAssignment;
import io.flipstore.reconciler.placement.Placement;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which partitions of one version one zone can answer. A replica counts only if its server is live
 * and has reported both the file and a lease on the version.
 */
public final class Coverage {
  private final Zone zone;
  private final Placement placement;
  private final List<List<PartitionAssignment>> copies;
  private final Predicate<Server> hasLease;

  public Coverage(Cluster cluster, Version version, Zone zone) {
    this(cluster.getPlacement(version), zone, server -> server.hasLease(version));
  }

  /** Counts verified files, with or without a lease. */
  public Coverage(Placement placement, Zone zone) {
    this(placement, zone, _ -> true);
  }

  private Coverage(Placement placement, Zone zone, Predicate<Server> hasLease) {
    this.placement = placement;
    this.zone = zone;
    this.hasLease = hasLease;
    copies = placement.getCopies(zone);
  }

  /** Returns the coverage of each table of {@code version}. */
  static Stream<Coverage> streamTables(Cluster cluster, DatasetVersion version, Zone zone) {
    return version.getTableVersions().stream().map(table -> new Coverage(cluster, table, zone));
  }

  /** Returns whether each partition has a verified file on a serving server of any zone. */
  static boolean hasEveryPartition(Placement placement, Collection<Zone> zones) {
    List<Coverage> coverages = zones.stream().map(zone -> new Coverage(placement, zone)).toList();
    return IntStream.range(0, placement.getPartitionCount())
        .allMatch(partition ->
            coverages.stream().anyMatch(coverage -> coverage.countReplicas(partition) > 0));
  }

  /** Returns whether the version is assigned to any group of the zone. */
  public boolean isPlaced() {
    return !copies.isEmpty();
  }

  /** Returns whether every partition has a serving replica. */
  public boolean isComplete() {
    return getReplicaCounts().allMatch(count -> count > 0);
  }

  public int countCoveredPartitions() {
    return (int) getReplicaCounts().filter(count -> count > 0).count();
  }

  /** Returns the number of groups that serve each partition. */
  public IntStream getReplicaCounts() {
    return IntStream.range(0, placement.getPartitionCount()).map(this::countReplicas);
  }

  /** Returns whether a healthy server is about to supply a replica that its group lacks. */
  public boolean isGrowing() {
    for (Server server : zone.getServers()) {
      Allocation allocation = placement.findAllocation(server);
      if (allocation == null || !server.isEligible() || server.progress.isStraggler) {
        continue;
      }
      for (int partition :
          hasLease.test(server) ? allocation.getPendingPartitions() : allocation.getPartitions()) {
        if (!allocation.getAssignment(partition).isServedBy(hasLease)) {
          return true;
        }
      }
    }
    return false;
  }

  private int countReplicas(int partition) {
    int count = 0;
    for (List<PartitionAssignment> copy : copies) {
      count += copy.get(partition).isServedBy(hasLease) ? 1 : 0;
    }
    return count;
  }
}

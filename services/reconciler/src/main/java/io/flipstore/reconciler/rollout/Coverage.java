package io.flipstore.reconciler.rollout;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.GroupCopy;
import io.flipstore.reconciler.placement.Placement;
import java.util.BitSet;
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
  private final List<GroupCopy> copies;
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
  public static boolean hasEveryPartition(Placement placement, Collection<Zone> zones) {
    BitSet missing = new BitSet();
    missing.set(0, placement.getPartitionCount());
    for (Zone zone : zones) {
      if (!missing.isEmpty()) {
        missing.and(new Coverage(placement, zone).findUncoveredPartitions());
      }
    }
    return missing.isEmpty();
  }

  /** Omits drained servers, which clients avoid and operators may stop at any time. */
  public Coverage excludeDrainedServers() {
    return new Coverage(placement, zone, hasLease.and(server -> !server.isDrained()));
  }

  /** Returns whether the version is assigned to any group of the zone. */
  public boolean isPlaced() {
    return !copies.isEmpty();
  }

  /** Returns whether every partition has a serving replica. */
  public boolean isComplete() {
    return findUncoveredPartitions().isEmpty();
  }

  public int countCoveredPartitions() {
    return placement.getPartitionCount() - findUncoveredPartitions().cardinality();
  }

  /** Returns the lowest number of groups that serve any partition. */
  public int computeMinReplicaCount() {
    List<BitSet> unserved =
        copies.stream().map(copy -> copy.findUnservedPartitions(hasLease)).toList();
    int[] missingCounts = new int[unserved.stream().mapToInt(BitSet::length).max().orElse(0)];
    unserved.forEach(
        partitions -> partitions.stream().forEach(partition -> missingCounts[partition]++));
    return copies.size() - IntStream.of(missingCounts).max().orElse(0);
  }

  /** Returns whether a healthy server is about to supply a replica that its group lacks. */
  public boolean isGrowing() {
    for (Server server : zone.getServers()) {
      Allocation allocation = placement.findAllocation(server);
      if (allocation == null || !server.isEligible() || server.progress.isStraggler) {
        continue;
      }
      IntStream expected =
          hasLease.test(server)
              ? allocation.streamPendingPartitions()
              : allocation.streamPartitions();
      if (!expected.allMatch(
          partition -> allocation.getAssignment(partition).isServedBy(hasLease))) {
        return true;
      }
    }
    return false;
  }

  private BitSet findUncoveredPartitions() {
    BitSet uncovered = new BitSet();
    uncovered.set(0, placement.getPartitionCount());
    copies.forEach(copy -> uncovered.and(copy.findUnservedPartitions(hasLease)));
    return uncovered;
  }
}

package io.flipstore.reconciler.placement;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the owners of one replica group's copy of a build.
 *
 * <p>A partition stays on the server that holds it in the table's previous build, where a patch
 * applies. Any other goes to the server with the fewest partitions of this build, which spreads the
 * table's traffic and download, and among those to the one with the fewest bytes over all tables.
 * Each group takes the partitions in its own pseudo-random order, so that the partitions of one
 * server lie on many different servers of another group.
 *
 * <p>A partition stays only if the partition count is unchanged, and its server is eligible, has
 * space and is not far above its even share.
 */
final class PlacementPlanner {
  private record Target(Server server, int partitionCount, long loadBytes, long freeBytes) {
    Target withPartition(long sizeBytes) {
      return new Target(server, partitionCount + 1, loadBytes + sizeBytes, freeBytes - sizeBytes);
    }
  }

  private static final Comparator<Target> TARGET_ORDER =
      Comparator.comparingInt(Target::partitionCount)
          .thenComparingLong(Target::loadBytes)
          .thenComparingInt(target -> target.server().number);

  /**
   * Limits the imbalance that one build passes on to the next, as after a swap during an outage.
   */
  private static final double MAX_INHERITED_COUNT_RATIO = 1.25;

  private PlacementPlanner() {}

  /**
   * Returns the table's other placement with the same partition count, or null if it has none. It
   * prefers the live build, against which patches are made.
   */
  static @Nullable Placement findPredecessor(
      Placement placement, Collection<Placement> placements) {
    return placements.stream()
        .filter(other ->
            other.table.equals(placement.table)
                && !other.equals(placement)
                && other.getPartitionCount() == placement.getPartitionCount())
        .max(
            Comparator.comparing(
                Placement::getRole,
                Comparator.comparing(Placement.Role::isServed)
                    .thenComparing(role -> !role.isSwapping())))
        .orElse(null);
  }

  /**
   * Returns the owner of each partition, or null if the copy does not fit in the group.
   *
   * @param evictedBuilds the builds whose disk space counts as free
   * @param plannedBytes what the other builds of the same plan add to each server
   * @param maxPartitionBytes the size of the largest partition of all builds of that plan
   */
  static @Nullable List<Server> planCopy(
      Placement placement,
      @Nullable Placement predecessor,
      ReplicaGroup group,
      Set<BuildId> evictedBuilds,
      Map<Server, Long> plannedBytes,
      long maxPartitionBytes) {
    Map<Server, Target> targetsByServer = new LinkedHashMap<>();
    for (Server server : group.getPlacementTargets()) {
      targetsByServer.put(
          server,
          createTarget(server, placement.table, evictedBuilds, plannedBytes, maxPartitionBytes));
    }
    Server[] owners = new Server[placement.getPartitionCount()];
    if (predecessor != null && predecessor.hasCopy(group)) {
      double maxCount = MAX_INHERITED_COUNT_RATIO * owners.length / targetsByServer.size();
      for (int partition = 0; partition < owners.length; partition++) {
        long sizeBytes = placement.getPartitionBytes(partition);
        Server holder =
            predecessor.getAssignment(group, partition).getAllocations().getLast().server;
        Target target = targetsByServer.get(holder);
        if (target != null
            && target.partitionCount() < maxCount
            && target.freeBytes() >= sizeBytes) {
          owners[partition] = holder;
          targetsByServer.put(holder, target.withPartition(sizeBytes));
        }
      }
    }
    PriorityQueue<Target> targets = new PriorityQueue<>(TARGET_ORDER);
    targets.addAll(targetsByServer.values());
    for (int partition : shufflePartitions(placement, group)) {
      if (owners[partition] != null) {
        continue;
      }
      long sizeBytes = placement.getPartitionBytes(partition);
      // Hash partitions are nearly equal in size, so a server without space for one is full.
      Target target = targets.poll();
      while (target != null && target.freeBytes() < sizeBytes) {
        target = targets.poll();
      }
      if (target == null) {
        return null;
      }
      owners[partition] = target.server();
      targets.add(target.withPartition(sizeBytes));
    }
    return List.of(owners);
  }

  private static Target createTarget(
      Server server,
      String table,
      Set<BuildId> evictedBuilds,
      Map<Server, Long> plannedBytes,
      long maxPartitionBytes) {
    long loadBytes = server.allocations.getLoadBytes() + plannedBytes.getOrDefault(server, 0L);
    long evictedBytes = 0;
    long maxPendingBytes = maxPartitionBytes;
    for (Allocation allocation : server.allocations.getAll()) {
      if (allocation.placement.getRole().isNewest() && allocation.placement.table.equals(table)) {
        loadBytes -= allocation.getProjectedBytes();
      }
      if (evictedBuilds.contains(allocation.placement.buildId)) {
        evictedBytes += allocation.getAssignedBytes();
      } else if (allocation.getPendingBytes() > 0) {
        maxPendingBytes = Math.max(maxPendingBytes, allocation.placement.maxPartitionBytes);
      }
    }
    long freeBytes =
        DiskSpace.computeFreeBytes(server, maxPendingBytes, evictedBytes)
            - plannedBytes.getOrDefault(server, 0L);
    return new Target(server, 0, loadBytes, freeBytes);
  }

  private static List<Integer> shufflePartitions(Placement placement, ReplicaGroup group) {
    List<Integer> partitions =
        new ArrayList<>(IntStream.range(0, placement.getPartitionCount()).boxed().toList());
    Collections.shuffle(
        partitions,
        new SplittableRandom(
            placement.buildId.value() + Objects.hash(group.zone.name, group.index)));
    return partitions;
  }
}

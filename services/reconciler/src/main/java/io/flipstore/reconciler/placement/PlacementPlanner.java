package io.flipstore.reconciler.placement;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the owners of one replica group's copy of a build.
 *
 * <p>Each partition goes to the server with the fewest partitions of this build, which spreads the
 * table's traffic and download, and among those to the one with the fewest bytes over all tables.
 * Each group takes the partitions in its own pseudo-random order, so that the partitions of one
 * server lie on many different servers of another group.
 */
final class PlacementPlanner {
  private record Target(Server server, int partitionCount, long loadBytes, long freeBytes) {}

  private static final Comparator<Target> TARGET_ORDER =
      Comparator.comparingInt(Target::partitionCount)
          .thenComparingLong(Target::loadBytes)
          .thenComparingInt(target -> target.server().number);

  private PlacementPlanner() {}

  /**
   * Returns the owner of each partition, or null if the copy does not fit in the group.
   *
   * @param evictedBuilds the builds whose disk space counts as free
   */
  static @Nullable List<Server> planCopy(
      Placement placement, ReplicaGroup group, Set<BuildId> evictedBuilds) {
    PriorityQueue<Target> targets = new PriorityQueue<>(TARGET_ORDER);
    for (Server server : group.getPlacementTargets()) {
      targets.add(createTarget(server, placement.table, evictedBuilds));
    }
    Server[] owners = new Server[placement.getPartitionCount()];
    for (int partition : shufflePartitions(placement, group)) {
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
      targets.add(
          new Target(
              target.server(),
              target.partitionCount() + 1,
              target.loadBytes() + sizeBytes,
              target.freeBytes() - sizeBytes));
    }
    return List.of(owners);
  }

  private static Target createTarget(Server server, String table, Set<BuildId> evictedBuilds) {
    long loadBytes = server.allocations.getLoadBytes();
    long freeBytes = server.getUnassignedBytes();
    for (Allocation allocation : server.allocations.getAll()) {
      if (allocation.placement.getRole().isNewest() && allocation.placement.table.equals(table)) {
        loadBytes -= allocation.getProjectedBytes();
      }
      if (evictedBuilds.contains(allocation.placement.buildId)) {
        freeBytes += allocation.getAssignedBytes();
      }
    }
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

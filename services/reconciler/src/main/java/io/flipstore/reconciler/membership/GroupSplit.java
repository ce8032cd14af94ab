package io.flipstore.reconciler.membership;

import io.flipstore.reconciler.placement.Allocation;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The servers that leave a zone's largest replica group in order to form a configured group that
 * has none. It depends on no drain progress, so every tick and every leader plans the same split.
 */
record GroupSplit(List<Server> servers, int groupIndex) {
  /** Returns null if the zone has all its groups, or if either half could not hold a copy. */
  static @Nullable GroupSplit planSplit(Zone zone, int groupCount) {
    if (zone.getGroups().size() >= groupCount || !zone.isReachable) {
      return null;
    }
    List<Server> members =
        zone.getGroups().stream()
            .map(GroupSplit::getServingMembers)
            .max(Comparator.comparingInt(List::size))
            .orElseThrow();
    if (members.size() < 2) {
      return null;
    }
    List<Server> staying = members.subList(0, Math.ceilDiv(members.size(), 2));
    List<Server> leaving = members.subList(staying.size(), members.size());
    // Each half needs space for a second version, or the split would block publishes.
    long requiredBytes = 2 * computeCopyBytes(members.getFirst().group);
    return computeCapacityBytes(staying) >= requiredBytes
            && computeCapacityBytes(leaving) >= requiredBytes
        ? new GroupSplit(leaving, zone.findUnusedGroupIndex())
        : null;
  }

  private static List<Server> getServingMembers(ReplicaGroup group) {
    return group.servers.stream()
        .filter(server -> server.isServing() && !server.isDrainRequested())
        .sorted(Comparator.comparingInt(server -> server.number))
        .toList();
  }

  private static long computeCopyBytes(ReplicaGroup group) {
    return group.servers.stream()
        .flatMap(server -> server.allocations.getAll().stream())
        .filter(allocation -> allocation.placement.getRole().isNewest())
        .mapToLong(Allocation::getProjectedBytes)
        .sum();
  }

  private static long computeCapacityBytes(List<Server> servers) {
    return servers.stream()
        .mapToLong(server -> server.getUnassignedBytes() + server.allocations.getAssignedBytes())
        .sum();
  }
}

package io.flipstore.reconciler.placement;

import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.rollout.DatasetVersion;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Evicts retained versions whose disk space a served build needs after its admission. It evicts at
 * most one per tick, since the space counts as free only in the next.
 */
public final class RetainedFiles {
  /** How long the space of a disk that is not healthy is expected to return. */
  private static final long DISK_RECOVERY_TIMEOUT_SECONDS = 90;

  private final Cluster cluster;
  private final Set<Server> requestingServers = new LinkedHashSet<>();

  public RetainedFiles(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the size of the partitions that {@code server} holds only for a rollback. */
  public static long getRetainedBytes(Server server) {
    return streamRetainedAllocations(server).mapToLong(Allocation::getAssignedBytes).sum();
  }

  public static boolean isOvercommitted(Server server) {
    return DiskSpace.computeFreeBytes(server, 0, 0) < 0;
  }

  public static boolean mayRegainDisk(Server server) {
    return server.getDisks().stream()
        .anyMatch(disk ->
            disk.state() != DiskState.HEALTHY
                && disk.stateAgeSeconds() < DISK_RECOVERY_TIMEOUT_SECONDS);
  }

  static boolean isOnlyRetained(Placement placement) {
    return !placement.getRole().isServed() && !placement.getRole().isNewest();
  }

  /** Asks for an eviction if only retained files keep {@code sizeBytes} more from fitting. */
  void requestSpace(Server server, long sizeBytes) {
    if (server.isEligible()
        && !mayRegainDisk(server)
        && !DiskSpace.canStorePartition(server, sizeBytes)
        && DiskSpace.computeFreeBytes(server, sizeBytes, getRetainedBytes(server)) >= sizeBytes) {
      requestingServers.add(server);
    }
  }

  /**
   * Asks for an eviction if a copy of {@code placement} fits in the group without retained files.
   */
  void requestSpace(ReplicaGroup group, Placement placement) {
    Set<BuildId> retainedBuilds =
        cluster.placements.values().stream()
            .filter(RetainedFiles::isOnlyRetained)
            .map(retained -> retained.buildId)
            .collect(Collectors.toSet());
    if (!retainedBuilds.isEmpty()
        && group.servers.stream().noneMatch(RetainedFiles::mayRegainDisk)
        && PlacementPlanner.planCopy(
                placement, null, group, retainedBuilds, Map.of(), placement.maxPartitionBytes)
            != null) {
      requestingServers.addAll(group.getPlacementTargets());
    }
  }

  /** Serves this tick's requests, and the servers whose downloads do not fit. */
  public void evictForRequests() {
    // Until its commit, a reserved version shares its space with the one that it supersedes.
    if (cluster.datasets.values().stream()
        .noneMatch(dataset ->
            dataset.findNewest(VersionState.RESERVED) != null
                && dataset.findNewest(VersionState.STAGING) != null)) {
      cluster.fleet.getServers().stream()
          .filter(server -> server.allocations.getPendingBytes() > 0)
          .forEach(server -> requestSpace(server, 0));
    }
    // A zone that is not active gives up only its own copies, so that the others can roll back.
    for (Server server : requestingServers) {
      if (!server.zone.isActive()) {
        streamRetainedAllocations(server)
            .toList()
            .forEach(allocation -> allocation.placement.removeCopy(server.group));
      }
    }
    requestingServers.stream()
        .flatMap(RetainedFiles::streamRetainedAllocations)
        .flatMap(allocation ->
            cluster.getTable(allocation.placement.table).getPlacedVersions().stream()
                .filter(version -> version.buildId.equals(allocation.placement.buildId)))
        .filter(version -> version.getState() == VersionState.RETAINED)
        .min(Comparator.comparingLong(version -> version.publication.build().builtAtMillis()))
        .ifPresent(version -> evictVersion(cluster, version.datasetVersion));
    requestingServers.clear();
  }

  static void evictVersion(Cluster cluster, DatasetVersion version) {
    version.evictFiles();
    cluster.events.addInfo("Evicted the files of %s to free disk space", version);
  }

  private static Stream<Allocation> streamRetainedAllocations(Server server) {
    return server.allocations.getAll().stream()
        .filter(allocation -> isOnlyRetained(allocation.placement));
  }
}

package io.flipstore.reconciler.placement;

import io.flipstore.control.heartbeat.BuildReport;
import io.flipstore.reconciler.membership.Server;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The partitions of one build that are assigned to one server, and which of them are ready. */
public final class Allocation {
  public final Placement placement;
  public final Server server;

  private final NavigableSet<Integer> partitions = new TreeSet<>();
  private final NavigableSet<Integer> pendingPartitions = new TreeSet<>();
  private long assignedBytes;
  private long pendingBytes;
  private long projectedBytes;
  private int projectedCount;
  private @Nullable BuildReport report;
  private @Nullable List<Integer> appliedReadyPartitions;

  Allocation(Placement placement, Server server) {
    this.placement = placement;
    this.server = server;
  }

  public NavigableSet<Integer> getPartitions() {
    return partitions;
  }

  public Set<Integer> getPendingPartitions() {
    return pendingPartitions;
  }

  public List<PartitionAssignment> getAssignments() {
    return partitions.stream().map(this::getAssignment).toList();
  }

  public PartitionAssignment getAssignment(int partition) {
    return placement.getAssignment(server.group, partition);
  }

  /** Returns whether the server has reported an assigned {@code partition} ready. */
  boolean isReady(int partition) {
    return !pendingPartitions.contains(partition);
  }

  boolean isServing(int partition) {
    return server.isServing() && isReady(partition);
  }

  public long getAssignedBytes() {
    return assignedBytes;
  }

  public long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the pending bytes that are not yet in partial files. */
  public long getRemainingBytes() {
    return Math.max(0, pendingBytes - (report == null ? 0 : report.partialBytes()));
  }

  /** Returns the remaining bytes, less those that candidates on other servers are downloading. */
  public long getExpectedDownloadBytes() {
    return Math.max(0, getRemainingBytes() - (assignedBytes - projectedBytes));
  }

  public long getProjectedBytes() {
    return projectedBytes;
  }

  int getProjectedCount() {
    return projectedCount;
  }

  public @Nullable String findProblem() {
    return report == null ? null : report.problem();
  }

  /** Assigns a partition. It counts as ready only after a later heartbeat says so. */
  void addPartition(int partition) {
    partitions.add(partition);
    assignedBytes += placement.getPartitionBytes(partition);
    setPending(partition, true);
    appliedReadyPartitions = null;
  }

  void removePartition(int partition) {
    setPending(partition, false);
    partitions.remove(partition);
    assignedBytes -= placement.getPartitionBytes(partition);
    server.allocations.invalidateTotals();
  }

  /** Adds {@code sign} (1 or -1) times a partition to what the server is expected to own. */
  void adjustProjection(int partition, int sign) {
    projectedCount += sign;
    projectedBytes += sign * placement.getPartitionBytes(partition);
    server.allocations.invalidateTotals();
  }

  /** Applies a heartbeat's report, and returns the size of the partitions that became ready. */
  public long applyReport(@Nullable BuildReport newReport) {
    report = newReport;
    if (!pendingPartitions.isEmpty()) {
      server.allocations.invalidateTotals(); // The partial bytes may have changed.
    }
    List<Integer> readyPartitions = newReport == null ? List.of() : newReport.readyPartitions();
    if (readyPartitions.equals(appliedReadyPartitions)) {
      return 0;
    }
    if (appliedReadyPartitions == null) {
      partitions.forEach(placement::invalidateReplicas);
    }
    appliedReadyPartitions = readyPartitions;
    long completedBytes = 0;
    for (int partition : partitions) {
      boolean isReady = Collections.binarySearch(readyPartitions, partition) >= 0;
      if (setPending(partition, !isReady) && isReady) {
        completedBytes += placement.getPartitionBytes(partition);
      }
    }
    return completedBytes;
  }

  private boolean setPending(int partition, boolean isPending) {
    boolean isChanged =
        isPending ? pendingPartitions.add(partition) : pendingPartitions.remove(partition);
    if (isChanged) {
      pendingBytes += (isPending ? 1 : -1) * placement.getPartitionBytes(partition);
      placement.invalidateReplicas(partition);
      server.allocations.invalidateTotals();
    }
    return isChanged;
  }
}

package io.flipstore.reconciler.placement;

import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.protocol.IntList;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.reconciler.membership.Server;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The partitions of one build that are assigned to one server, and which of them are ready. */
public final class Allocation {
  public final Placement placement;
  public final Server server;

  private final SortedIntSet partitions = new SortedIntSet();
  private SortedIntSet pendingPartitions = new SortedIntSet();
  private long assignedBytes;
  private long pendingBytes;
  private long projectedBytes;
  private int projectedCount;
  private @Nullable BuildReport report;
  private @Nullable IntList appliedReadyPartitions;

  Allocation(Placement placement, Server server) {
    this.placement = placement;
    this.server = server;
  }

  public IntStream streamPartitions() {
    return partitions.stream();
  }

  public IntStream streamPendingPartitions() {
    return pendingPartitions.stream();
  }

  public boolean hasPendingPartitions() {
    return pendingPartitions.getSize() > 0;
  }

  boolean isEmpty() {
    return partitions.getSize() == 0;
  }

  /** Returns the highest partition that has no candidate, or null if all have one. */
  @Nullable PartitionAssignment findMovableAssignment() {
    return findLastWithoutCandidate(partitions);
  }

  /** Like {@link #findMovableAssignment}, among the partitions that are not ready. */
  @Nullable PartitionAssignment findLastPendingAssignment() {
    return findLastWithoutCandidate(pendingPartitions);
  }

  /** Returns the highest partition that is still moving here, and that {@code target} lacks. */
  @Nullable PartitionAssignment findIncomingAssignment(Server target) {
    return findLastAssignment(
        pendingPartitions,
        assignment ->
            equals(assignment.findCandidate())
                && !placement.isListedReady(this, assignment.partition)
                && assignment.getAllocations().stream()
                    .noneMatch(replica -> replica.server.equals(target)));
  }

  private @Nullable PartitionAssignment findLastWithoutCandidate(SortedIntSet choices) {
    return findLastAssignment(choices, assignment -> assignment.findCandidate() == null);
  }

  private @Nullable PartitionAssignment findLastAssignment(
      SortedIntSet choices, Predicate<PartitionAssignment> filter) {
    for (int index = choices.getSize() - 1; index >= 0; index--) {
      PartitionAssignment assignment = getAssignment(choices.getValue(index));
      if (filter.test(assignment)) {
        return assignment;
      }
    }
    return null;
  }

  Replica toReplica(int partition) {
    return new Replica(server.number, placement.isListedReady(this, partition));
  }

  public List<PartitionAssignment> getAssignments() {
    return partitions.stream().mapToObj(this::getAssignment).toList();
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

  public int getAssignedCount() {
    return partitions.getSize();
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
    pendingPartitions.add(partition);
    long sizeBytes = placement.getPartitionBytes(partition);
    addBytes(sizeBytes, sizeBytes, 0);
    appliedReadyPartitions = null;
  }

  void removePartition(int partition) {
    partitions.remove(partition);
    long sizeBytes = placement.getPartitionBytes(partition);
    addBytes(-sizeBytes, pendingPartitions.remove(partition) ? -sizeBytes : 0, 0);
  }

  /** Adds {@code sign} (1 or -1) times a partition to what the server is expected to own. */
  void adjustProjection(int partition, int sign) {
    projectedCount += sign;
    addBytes(0, 0, sign * placement.getPartitionBytes(partition));
  }

  /**
   * Applies a heartbeat's report, and returns the size of the partitions that became ready.
   *
   * @param isFirstOfTerm whether the routing has so far listed a presumed readiness
   */
  public long applyReport(@Nullable BuildReport newReport, boolean isFirstOfTerm) {
    report = newReport;
    server.allocations.invalidateDownloadBytes();
    IntList readyPartitions =
        IntList.copyOf(newReport == null ? List.of() : newReport.readyPartitions());
    if (readyPartitions.equals(appliedReadyPartitions)) {
      return 0;
    }
    appliedReadyPartitions = readyPartitions;
    SortedIntSet stillPending = new SortedIntSet();
    long completedBytes = 0;
    long lostBytes = 0;
    int readyIndex = 0;
    int pendingIndex = 0;
    for (int index = 0; index < partitions.getSize(); index++) {
      int partition = partitions.getValue(index);
      while (readyIndex < readyPartitions.size()
          && readyPartitions.getInt(readyIndex) < partition) {
        readyIndex++;
      }
      boolean isReady =
          readyIndex < readyPartitions.size() && readyPartitions.getInt(readyIndex) == partition;
      boolean wasReady =
          pendingIndex == pendingPartitions.getSize()
              || pendingPartitions.getValue(pendingIndex) != partition;
      pendingIndex += wasReady ? 0 : 1;
      if (!isReady) {
        stillPending.add(partition);
      }
      completedBytes += isReady && !wasReady ? placement.getPartitionBytes(partition) : 0;
      lostBytes += wasReady && !isReady ? placement.getPartitionBytes(partition) : 0;
      if (isReady != (isFirstOfTerm ? placement.wasActivatedBeforeTerm : wasReady)) {
        placement.invalidateReplicas(partition);
      }
    }
    pendingPartitions = stillPending;
    addBytes(0, lostBytes - completedBytes, 0);
    return completedBytes;
  }

  private void addBytes(long assigned, long pending, long projected) {
    server.allocations.addToTotals(this, -1);
    assignedBytes += assigned;
    pendingBytes += pending;
    projectedBytes += projected;
    server.allocations.addToTotals(this, 1);
  }
}

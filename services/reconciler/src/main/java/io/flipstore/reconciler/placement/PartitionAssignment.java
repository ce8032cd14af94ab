package io.flipstore.reconciler.placement;

import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Server;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which server of one replica group holds one partition. While the partition changes servers, a
 * candidate downloads it beside the owner. An earlier candidate that became unresponsive with the
 * file ready stays assigned until the handover ends, because clients may still reach it.
 */
public final class PartitionAssignment {
  public final int partition;

  /** Whether the candidate replaces even an owner that is serving the partition. */
  boolean isMove;

  /** Since when the replica that will keep the partition has been serving it. */
  long handoverStartMillis = Timing.DISTANT_FUTURE;

  private final GroupCopy copy;
  private final Placement placement;

  /** The owner, then the candidates from oldest to current. The last is the projected owner. */
  private List<Allocation> allocations;

  PartitionAssignment(GroupCopy copy, int partition, Allocation owner) {
    this.copy = copy;
    this.partition = partition;
    placement = copy.placement;
    allocations = List.of(owner);
  }

  public List<Allocation> getAllocations() {
    return allocations;
  }

  public Allocation getOwner() {
    return allocations.getFirst();
  }

  public @Nullable Allocation findCandidate() {
    return allocations.size() > 1 ? allocations.getLast() : null;
  }

  public long getSizeBytes() {
    return placement.getPartitionBytes(partition);
  }

  /** Returns whether a server that matches {@code filter} is live and has the partition ready. */
  public boolean isServedBy(Predicate<Server> filter) {
    for (Allocation allocation : allocations) {
      if (allocation.isServing(partition) && filter.test(allocation.server)) {
        return true;
      }
    }
    return false;
  }

  /** Makes {@code server}, which must not be the owner, the current candidate. */
  public void addCandidate(Server server, boolean isMove) {
    this.isMove = isMove;
    Allocation candidate =
        allocations.stream()
            .filter(allocation -> allocation.server.equals(server))
            .findFirst()
            .orElseGet(() -> placement.assignPartition(server, partition));
    replaceAllocations(
        Stream.concat(getAllocationsExcept(candidate), Stream.of(candidate)).toList());
  }

  /** Unassigns one of several replicas. */
  public void removeReplica(Allocation removed) {
    replaceAllocations(getAllocationsExcept(removed).toList());
  }

  /** Makes {@code newOwner} the only replica. */
  void finishHandover(Allocation newOwner) {
    replaceAllocations(List.of(newOwner));
  }

  Stream<Allocation> getAllocationsExcept(Allocation excluded) {
    return allocations.stream().filter(allocation -> !allocation.equals(excluded));
  }

  private void replaceAllocations(List<Allocation> newAllocations) {
    allocations.getLast().adjustProjection(partition, -1);
    newAllocations.getLast().adjustProjection(partition, 1);
    allocations.stream()
        .filter(allocation -> !newAllocations.contains(allocation))
        .forEach(allocation -> placement.unassignPartition(allocation, partition));
    allocations = newAllocations;
    handoverStartMillis = Timing.DISTANT_FUTURE;
    copy.recordChange(this);
  }
}

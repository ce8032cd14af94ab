package io.flipstore.reconciler;

import static java.util.Objects.requireNonNull;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which server of one replica group holds one partition. While the partition changes servers, a
 * candidate downloads it beside the owner.
 */
final class Assignment {
  final int partition;

  /** Whether the candidate replaces even an owner that is serving the partition. */
  boolean isMove;

  /** Since when both the owner and the candidate have been listed as ready. */
  long handoverStartMillis = Timing.DISTANT_FUTURE;

  private final Placement placement;
  private Share owner;
  private @Nullable Share candidate;

  Assignment(Placement placement, int partition, Server server) {
    this.placement = placement;
    this.partition = partition;
    owner = placement.assignPartition(server, partition);
    owner.adjustProjection(partition, 1);
  }

  Share getOwner() {
    return owner;
  }

  @Nullable Share findCandidate() {
    return candidate;
  }

  long getSizeBytes() {
    return placement.getPartitionBytes(partition);
  }

  /** Returns whether a server that matches {@code filter} is live and has the partition ready. */
  boolean isServedBy(Predicate<Server> filter) {
    return (owner.isServing(partition) && filter.test(owner.server))
        || (candidate != null && candidate.isServing(partition) && filter.test(candidate.server));
  }

  /** Makes {@code server} the candidate, in place of any other. */
  void setCandidate(Server server, boolean isMove) {
    removeCandidate();
    this.isMove = isMove;
    candidate = placement.assignPartition(server, partition);
    candidate.adjustProjection(partition, 1);
    owner.adjustProjection(partition, -1);
    placement.assignmentsWithCandidate.add(this);
  }

  void removeCandidate() {
    if (candidate != null) {
      candidate.adjustProjection(partition, -1);
      owner.adjustProjection(partition, 1);
      finishHandover(candidate);
    }
  }

  void promoteCandidate() {
    Share previousOwner = owner;
    owner = requireNonNull(candidate);
    finishHandover(previousOwner);
  }

  private void finishHandover(Share removedShare) {
    placement.unassignPartition(removedShare, partition);
    placement.assignmentsWithCandidate.remove(this);
    candidate = null;
    handoverStartMillis = Timing.DISTANT_FUTURE;
  }
}

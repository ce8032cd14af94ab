package io.flipstore.reconciler;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which server of one replica group holds one partition. While the partition changes servers, a
 * candidate downloads it beside the owner. An earlier candidate that fell silent with the file
 * ready stays assigned until the handover ends, because clients may still reach it.
 */
final class Assignment {
  final int partition;

  /** Whether the candidate replaces even an owner that is serving the partition. */
  boolean isMove;

  /** Since when the replica that will keep the partition has been serving it. */
  long handoverStartMillis = Timing.DISTANT_FUTURE;

  private final Placement placement;

  /** The owner, then the candidates from oldest to current. The last is the projected owner. */
  private List<Share> shares;

  Assignment(Placement placement, int partition, Server server) {
    this.placement = placement;
    this.partition = partition;
    shares = List.of(placement.assignPartition(server, partition));
    shares.getLast().adjustProjection(partition, 1);
  }

  List<Share> getShares() {
    return shares;
  }

  Share getOwner() {
    return shares.getFirst();
  }

  @Nullable Share findCandidate() {
    return shares.size() > 1 ? shares.getLast() : null;
  }

  long getSizeBytes() {
    return placement.getPartitionBytes(partition);
  }

  /** Returns whether a server that matches {@code filter} is live and has the partition ready. */
  boolean isServedBy(Predicate<Server> filter) {
    for (Share share : shares) {
      if (share.isServing(partition) && filter.test(share.server)) {
        return true;
      }
    }
    return false;
  }

  /** Makes {@code server}, which must not be the owner, the current candidate. */
  void addCandidate(Server server, boolean isMove) {
    this.isMove = isMove;
    Share candidate =
        shares.stream()
            .filter(share -> share.server.equals(server))
            .findFirst()
            .orElseGet(() -> placement.assignPartition(server, partition));
    replaceShares(Stream.concat(getSharesExcept(candidate), Stream.of(candidate)).toList());
  }

  /** Unassigns one of several replicas. */
  void removeReplica(Share removed) {
    replaceShares(getSharesExcept(removed).toList());
  }

  /** Makes {@code newOwner} the only replica. */
  void finishHandover(Share newOwner) {
    replaceShares(List.of(newOwner));
  }

  Stream<Share> getSharesExcept(Share excluded) {
    return shares.stream().filter(share -> !share.equals(excluded));
  }

  private void replaceShares(List<Share> newShares) {
    shares.getLast().adjustProjection(partition, -1);
    newShares.getLast().adjustProjection(partition, 1);
    shares.stream()
        .filter(share -> !newShares.contains(share))
        .forEach(share -> placement.unassignPartition(share, partition));
    shares = newShares;
    handoverStartMillis = Timing.DISTANT_FUTURE;
    placement.recordChange(this);
  }
}

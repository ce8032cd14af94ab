package io.flipstore.coordinator.ensemble;

import java.util.Comparator;
import java.util.List;

/**
 * How far a member's disk has come.
 *
 * @param currentEpoch the epoch of the last ZooKeeper leader that it synchronized with
 * @param acceptedEpoch the highest ZooKeeper epoch that it has agreed to
 * @param zxid the id of its last ZooKeeper transaction
 * @param revision the highest routing revision that its state accounts for
 * @param serverAddresses the HTTP addresses of the servers that its state lists as available
 * @param uncheckedAfterRevision its state lacks any later snapshot of the bucket, unless this is 0
 */
public record DiskSummary(
    long currentEpoch,
    long acceptedEpoch,
    long zxid,
    long revision,
    List<String> serverAddresses,
    long uncheckedAfterRevision,
    int featureLevel) {
  /** The order of ZooKeeper's election: the last of a quorum holds every committed write. */
  public static final Comparator<DiskSummary> HISTORY_ORDER =
      Comparator.comparingLong(DiskSummary::currentEpoch).thenComparingLong(DiskSummary::zxid);

  /** A disk that has no database or an unreadable one. */
  public static final DiskSummary EMPTY = new DiskSummary(-1, 0, 0, 0, List.of());

  /**
   * Creates the summary of a state at feature level 0, without a gap that awaits the bucket's
   * check.
   */
  public DiskSummary(
      long currentEpoch,
      long acceptedEpoch,
      long zxid,
      long revision,
      List<String> serverAddresses) {
    this(currentEpoch, acceptedEpoch, zxid, revision, serverAddresses, 0, 0);
  }

  /** Returns whether a leader has started from an older state than that snapshot of the bucket. */
  public boolean hasSkippedSnapshot(long snapshotRevision) {
    return uncheckedAfterRevision > 0 && snapshotRevision > uncheckedAfterRevision;
  }

  public boolean isEmpty() {
    return currentEpoch < 0;
  }
}

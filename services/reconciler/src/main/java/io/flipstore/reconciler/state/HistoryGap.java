package io.flipstore.reconciler.state;

/**
 * Routing revisions that the start gate skipped. Commits that the coordinators' disks lack may have
 * used them, and may have issued version numbers.
 *
 * @param afterRevision the last revision on those disks
 * @param beforeRevision a revision of the first term after the skip
 * @param isSeen whether a server has reported a revision between the two
 * @param awaitsBucketCheck whether no leader has compared the state with the bucket since the skip
 */
public record HistoryGap(
    long afterRevision, long beforeRevision, boolean isSeen, boolean awaitsBucketCheck) {
  public boolean containsRevision(long revision) {
    return afterRevision < revision && revision < beforeRevision;
  }

  public HistoryGap withReportedRevision(long revision) {
    return containsRevision(revision)
        ? new HistoryGap(afterRevision, beforeRevision, true, awaitsBucketCheck)
        : this;
  }

  public HistoryGap withBucketChecked() {
    return new HistoryGap(afterRevision, beforeRevision, isSeen, false);
  }
}

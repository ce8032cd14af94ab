package io.flipstore.reconciler.state;

/**
 * Routing revisions that the start gate skipped. Commits that the coordinators' disks lack may have
 * used them, and may have issued version numbers.
 *
 * @param afterRevision the last revision on those disks
 * @param beforeRevision a revision of the first term after the skip
 * @param isSeen whether a server has reported a revision between the two
 */
public record HistoryGap(long afterRevision, long beforeRevision, boolean isSeen) {
  public HistoryGap withReportedRevision(long revision) {
    return afterRevision < revision && revision < beforeRevision
        ? new HistoryGap(afterRevision, beforeRevision, true)
        : this;
  }
}

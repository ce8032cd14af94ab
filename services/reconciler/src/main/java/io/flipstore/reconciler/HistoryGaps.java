package io.flipstore.reconciler;

import io.flipstore.reconciler.rollout.Dataset;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.state.HistoryGap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Keeps the version numbers of lost commits from being issued again. Each table stores a {@link
 * HistoryGap} until its dataset has skipped those numbers, or no server turns out to have seen it.
 * Until the bucket has been checked, the gap stays in either case.
 */
public final class HistoryGaps {
  private static final long SKIPPED_VERSION_COUNT = 1_000;

  /**
   * How many version numbers a restore leaves unused. Far more than a gap skips, since an unseen
   * rollback may have followed such skips.
   */
  public static final long RESTORE_SKIPPED_VERSION_COUNT = 1_000_000;

  private final Cluster cluster;

  /** The start of the first gap that awaits the bucket's check, or 0. It needs no table. */
  long uncheckedAfterRevision;

  HistoryGaps(Cluster cluster) {
    this.cluster = cluster;
  }

  void addGap(long afterRevision) {
    if (uncheckedAfterRevision == 0) {
      uncheckedAfterRevision = afterRevision;
    }
    HistoryGap gap = new HistoryGap(afterRevision, cluster.revision, false, true);
    for (Table table : cluster.tables.values()) {
      table.setHistoryGaps(Stream.concat(table.getHistoryGaps().stream(), Stream.of(gap)).toList());
    }
  }

  /** Notes a server's highest revision, before this leader's routing replaces it. */
  public void recordRevision(long highestRevision) {
    updateGaps(gaps -> gaps.map(gap -> gap.withReportedRevision(highestRevision)));
  }

  void recordBucketCheck() {
    uncheckedAfterRevision = 0;
    updateGaps(gaps -> gaps.map(HistoryGap::withBucketChecked));
  }

  /** Once every server has reported, removes the gaps that none has seen. */
  void removeUnseenGaps() {
    if (cluster.fleet.getServers().stream().allMatch(server -> server.heartbeat != null)) {
      updateGaps(gaps -> gaps.filter(gap -> gap.isSeen() || gap.awaitsBucketCheck()));
    }
  }

  /** The commits in one gap may themselves have skipped the numbers of each earlier gap. */
  static long countSkippedVersions(Dataset dataset) {
    return SKIPPED_VERSION_COUNT
        * dataset.getTables().stream()
            .mapToInt(table -> table.getHistoryGaps().size())
            .max()
            .orElse(0);
  }

  private void updateGaps(UnaryOperator<Stream<HistoryGap>> update) {
    for (Table table : cluster.tables.values()) {
      if (!table.getHistoryGaps().isEmpty()) {
        table.setHistoryGaps(update.apply(table.getHistoryGaps().stream()).toList());
      }
    }
  }
}

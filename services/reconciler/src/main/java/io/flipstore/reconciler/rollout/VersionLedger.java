package io.flipstore.reconciler.rollout;

import io.flipstore.control.status.SwapOutcome;
import io.flipstore.control.status.VersionStage;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.List;

/** Commits reserved version numbers, and tracks which publish records the bucket still lacks. */
public final class VersionLedger {
  private final Cluster cluster;

  public VersionLedger(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Starts a reserved version's swap and its deadline.
   *
   * @param outcome given, with {@code reason}, to older versions that no zone has activated
   */
  void commitVersion(Version version, SwapOutcome outcome, String reason) {
    long epochMillis = cluster.clock.getEpochMillis();
    long expiryMillis = cluster.nowMillis + cluster.timing.leaseMillis;
    for (Version older : version.table.getPlacedVersions()) {
      if (older.getStage() == VersionStage.ACTIVE) {
        older.expiry.limitTo(expiryMillis);
      } else if (older.number < version.number && older.getStage() != VersionStage.RETAINED) {
        older.abortSwap(outcome, reason, epochMillis);
      }
    }
    version.initialDeadlineMillis = expiryMillis;
    version.markPublished(epochMillis);
    cluster.updatePlacementRoles();
    cluster.events.addInfo("Published build %s as %s", version.buildId, version);
  }

  public List<Publication> getUnwrittenRecords() {
    return cluster.tables.values().stream()
        .flatMap(table -> table.getVersions().stream())
        .filter(version -> !version.hasFlag(Flag.RECORDED))
        .map(version -> version.publication)
        .toList();
  }

  public void confirmRecord(Version version) {
    version.addFlag(Flag.RECORDED);
    if (version.getStage() == VersionStage.RESERVED) {
      commitVersion(version, SwapOutcome.SUPERSEDED, "superseded by version " + version.number);
    }
  }

  /** Abandons a publish record. A reserved version is rejected; its number is never reused. */
  public void rejectRecord(Version version, String reason) {
    version.addFlag(Flag.RECORDED);
    if (version.getStage() == VersionStage.RESERVED) {
      version.abortSwap(SwapOutcome.REJECTED, reason, cluster.clock.getEpochMillis());
      cluster.updatePlacementRoles();
    }
    cluster.events.addWarning("No publish record was written for %s: %s", version, reason);
  }

  public void expireReservation(Version version) {
    if (cluster.nowMillis >= version.initialDeadlineMillis) {
      rejectRecord(
          version, "the blob store did not accept the publish record within the swap deadline");
    }
  }
}

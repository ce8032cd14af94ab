package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.Lease;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides the leases for a heartbeat.
 *
 * <p>A lease is shorter than the swap deadline and runs from the sending of the heartbeat, so it
 * ends before the deadline of any publish that is committed later. Publishes that are already
 * committed limit it through the version's {@link Expiry}.
 */
public final class LeaseIssuer {
  private final Cluster cluster;

  public LeaseIssuer(Cluster cluster) {
    this.cluster = cluster;
  }

  public List<Lease> createLeases(Heartbeat heartbeat, boolean usesTurns) {
    long slackMillis = cluster.timing.getDownloadSlackMillis(usesTurns);
    List<Lease> leases = new ArrayList<>();
    for (Dataset dataset : cluster.datasets.values()) {
      for (DatasetVersion version : dataset.getPlacedVersions()) {
        if (version.isServed()) {
          addLeases(version, heartbeat, slackMillis, leases);
        }
      }
    }
    return leases;
  }

  /** Adds the same lease for each table of {@code version}. */
  private void addLeases(
      DatasetVersion version, Heartbeat heartbeat, long slackMillis, List<Lease> leases) {
    List<Version> tableVersions = version.getTableVersions();
    long durationMillis = getDurationMillis(tableVersions.getFirst(), heartbeat);
    // An expired lease sends clients to the successor, so none is issued before the deadline.
    if (durationMillis > 0 || cluster.nowMillis >= version.expiry.getEstimatedMillis()) {
      Long downloadMillis = findDownloadMillis(version);
      boolean isIncomplete = isIncomplete(version);
      Server server = cluster.fleet.findServer(heartbeat.identity().id());
      for (Version tableVersion : tableVersions) {
        leases.add(
            new Lease(
                tableVersion.table.name,
                version.number,
                durationMillis,
                downloadMillis,
                isIncomplete,
                downloadMillis == null ? null : slackMillis,
                CanaryShares.findShare(cluster, tableVersion, server)));
      }
    }
  }

  /** Returns whether servers must not name the version as the successor of an expired one. */
  private static boolean isIncomplete(DatasetVersion version) {
    return version.isCancelled()
        || (version.getState() == VersionState.STAGING
            && !version.hasFlag(Flag.FULLY_STAGED)
            && !(version.isDeliverable && DownloadPhase.prefersErrorsToStaleData(version)));
  }

  private long getDurationMillis(Version version, Heartbeat heartbeat) {
    long leaseMillis = cluster.timing.leaseMillis;
    long durationMillis = version.datasetVersion.expiry.getSafeMillis() - cluster.nowMillis;
    if (durationMillis < leaseMillis) {
      // A new leader may not know the expiry yet, but the server can keep the lease that it has.
      for (VersionReport report : heartbeat.versions()) {
        if (report.version() == version.number && report.table().equals(version.table.name)) {
          durationMillis = Math.max(durationMillis, report.leaseRemainingMillis());
        }
      }
    }
    return Math.clamp(durationMillis, 0, leaseMillis);
  }

  private @Nullable Long findDownloadMillis(DatasetVersion version) {
    if (!version.isPending()) {
      return null;
    }
    return Math.max(
        0,
        estimateSwapExpiryMillis(version)
            - cluster.timing.downloadMarginMillis
            - cluster.nowMillis);
  }

  /** Returns when the active version that {@code pendingVersion} replaces loses its leases. */
  public static long estimateSwapExpiryMillis(DatasetVersion pendingVersion) {
    DatasetVersion replaced =
        pendingVersion.getDataset().findReplacedVersion(pendingVersion.number);

    return replaced == null
        ? pendingVersion.initialDeadlineMillis
        : replaced.expiry.getEstimatedMillis();
  }
}

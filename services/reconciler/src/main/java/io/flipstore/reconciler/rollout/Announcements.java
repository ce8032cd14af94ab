package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.routing.ServerQuorum;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.List;
import java.util.function.Predicate;

/**
 * Announces a version in the routing before any client may read it. A gateway or coordinator that
 * starts with an old disk then learns of every delivered version from any {@link ServerQuorum}.
 *
 * <p>A process whose id another host has taken over counts as unacknowledged until its leases end.
 * The routing carries that fact, and which servers are new, so that a restore keeps them.
 *
 * <p>A quorum counts each server once, by the id that it reports, and a lease override does not
 * count as a lease. No announcement is needed once the leases on the previous version have ended,
 * so a gateway that sees such an ended lease at its start treats every downloading version as
 * possibly delivered.
 */
public final class Announcements {
  private final Cluster cluster;

  Announcements(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Announces {@code version} if that is still due, and returns whether clients may read it. */
  boolean announceVersion(DatasetVersion version) {
    if (!version.isAnnounced()) {
      version.announcedRevision = cluster.requestRevision();
    }
    version.isDeliverable =
        version.isDeliverable || version.hasFlag(Flag.FULLY_STAGED) || isAcknowledged(version);
    return version.isDeliverable;
  }

  /**
   * Returns whether the routing must announce {@code version}. It inherits the announcement of each
   * cancelled version that it replaces, because a stale server can still send clients to that one.
   */
  public static boolean isAnnouncedInRouting(Version version) {
    return mayBeDelivered(version.datasetVersion)
        || version.table.getVersions().reversed().stream()
            .map(older -> older.datasetVersion)
            .filter(older -> older.number < version.number && older.wasPublished())
            .takeWhile(older -> !older.wasActivated())
            .anyMatch(Announcements::mayBeDelivered);
  }

  /**
   * An earlier leader's announcement is unknown after a restore, or if only the policy caused it.
   */
  private static boolean mayBeDelivered(DatasetVersion version) {
    return version.isAnnounced()
        || version.kind == VersionKind.RESTORE
        || DownloadPhase.prefersErrorsToStaleData(version);
  }

  private boolean isAcknowledged(DatasetVersion version) {
    boolean isRecorded = version.isRecorded();
    DatasetVersion live = version.getDataset().findNewest(VersionState.ACTIVE);
    // After the expiry, only a lease of unknown duration lets a server answer from an older
    // version.
    boolean isExpired =
        isRecorded
            && live != null
            && !cluster.earlierLeases.mayBeRunning()
            && cluster.nowMillis >= live.expiry.getEstimatedMillis();
    Predicate<Server> mayHoldLease =
        server ->
            cluster.earlierLeases.hasUnknownLease(server)
                || (!isExpired
                    && server.mayHoldLease(
                        cluster.nowMillis, cluster.earlierLeases.getMaxLeaseMillis()));

    // A gateway counts only lease holders. The start gate counts all, unless it has the record.
    Predicate<Server> isStale =
        server ->
            !hasRevision(server, version.announcedRevision, !isRecorded)
                && (!isRecorded || mayHoldLease.test(server));
    return !ServerQuorum.isQuorum(
        listCountedServers(cluster, isStale), server -> server.zone.name, isStale);
  }

  /** The routing of stale servers may lack the new ones, which then do not count against them. */
  public static List<Server> listCountedServers(Cluster cluster, Predicate<Server> isStale) {
    return cluster.fleet.getServers().stream()
        .filter(isStale.or(server -> !server.getRecord().isNew()))
        .toList();
  }

  private static boolean hasRevision(Server server, long revision, boolean mustBeStored) {
    Heartbeat heartbeat = server.heartbeat;
    return heartbeat != null
        && server.getAcknowledgedRevision() >= revision
        && !(mustBeStored && heartbeat.isRoutingUnstored());
  }
}

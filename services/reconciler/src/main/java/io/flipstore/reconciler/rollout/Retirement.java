package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerQuorum;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Retires the versions that no zone asks for, keeps one for rollback, and completes the swap. */
public final class Retirement {
  private final Cluster cluster;

  public Retirement(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Requires {@link #hasDrained}. */
  public void retireOlderVersions(DatasetVersion newest) {
    Dataset dataset = newest.getDataset();
    List<DatasetVersion> activeVersions = dataset.getVersionsInState(VersionState.ACTIVE);
    if (activeVersions.size() == 1 && !newest.isPending()) {
      return;
    }
    boolean isAwaitingZoneMajority = isAwaitingZoneMajority(newest);
    newest.isAwaitingZoneMajority = isAwaitingZoneMajority;
    // Newest first, because the baseline of a repeated swap lies before the version that it
    // repeats.
    for (DatasetVersion version : activeVersions.reversed()) {
      if (version.number < newest.number
          && cluster.fleet.getZones().stream().noneMatch(version::isActiveIn)
          && (!isAwaitingZoneMajority
              || newest.isSuppression()
              || cluster.nowMillis >= version.expiry.getEstimatedMillis())) {
        version.finishSwap(
            SwapOutcome.SUPERSEDED,
            "superseded by version " + newest.number + " before every zone had flipped",
            cluster.clock.getEpochMillis());
        if (!isNeededAsBaseline(version, newest)) {
          retireVersion(version, newest);
        }
      }
    }
    if (newest.isPending()
        && dataset.getVersionsInState(VersionState.ACTIVE).size() == 1
        && !(isAwaitingZoneMajority && (newest.isSuppression() || mayServeDroppedVersion(dataset)))
        && (newest.isRollback() || isFlipWitnessed(newest))) {
      newest.finishSwap(
          SwapOutcome.LIVE,
          newest.isRollback() ? describeUnreachableZones() : null,
          cluster.clock.getEpochMillis());
      cluster.events.addInfo("Finished the swap to %s", newest);
    }
  }

  /**
   * Returns whether every zone has flipped to {@code newest}, but a client could still start from a
   * {@linkplain ServerQuorum#hasZoneMajority zone's majority} that does not know this. A rollback
   * does not wait for unreachable servers, and says so in its outcome.
   */
  private boolean isAwaitingZoneMajority(DatasetVersion newest) {
    Dataset dataset = newest.getDataset();
    if (newest.isRollback()
        || cluster.fleet.getZones().stream()
            .anyMatch(
                zone -> !newest.isActiveIn(zone) && !dataset.getActiveVersions(zone).isEmpty())) {
      return false;
    }
    return hasStaleZoneMajority(dataset);
  }

  /** Returns whether most servers of a zone lack the last flip, and may still hold leases. */
  boolean hasStaleZoneMajority(Dataset dataset) {
    long flipRevision = clampToTerm(dataset.lastFlipRevision);
    Predicate<Server> isStale =
        server ->
            server.getAcknowledgedRevision() < flipRevision
                && server.mayHoldLease(
                    cluster.nowMillis, cluster.earlierLeases.getMaxLeaseMillis());
    return ServerQuorum.hasZoneMajority(
        Announcements.listCountedServers(cluster, isStale), server -> server.zone.name, isStale);
  }

  /**
   * Returns whether {@code newest} still lacks a verdict against {@code version}, while a zone
   * holds clients on a version before both.
   */
  private static boolean isNeededAsBaseline(DatasetVersion version, DatasetVersion newest) {
    return newest.isPending()
        && !newest.isRollback()
        && newest.getDataset().getPredecessors(newest).stream()
            .filter(previous -> previous.datasetVersion.equals(version))
            .anyMatch(previous -> {
              Version next = previous.table.findVersion(newest.number);
              return next != null
                  && !next.isEvaluated
                  && !next.buildId.equals(previous.buildId)
                  && previous.table.getActiveVersions().values().stream()
                      .anyMatch(number -> number < version.number);
            });
  }

  /** Returns whether some server could tell a restore that {@code newest} has flipped. */
  private boolean isFlipWitnessed(DatasetVersion newest) {
    long flipRevision = clampToTerm(newest.firstFlipRevision);
    return cluster.fleet.getServers().stream()
        .anyMatch(server ->
            server.heartbeat != null && server.heartbeat.routingRevision() >= flipRevision);
  }

  /** An earlier leader's flips are in every revision of this term. */
  private long clampToTerm(long flipRevision) {
    return Math.max(flipRevision, Routing.createRevision(Routing.getEpoch(cluster.revision), 0));
  }

  /**
   * Returns whether the last flip or drop is in the routing of every server that is live, or whose
   * routing a starting client would still accept as fresh.
   */
  public boolean isFlipPropagated(Dataset dataset) {
    for (Server server : cluster.fleet.getServers()) {
      // A heartbeat that arrives after the flip confirms only routing that contains it.
      long confirmedMillis = Math.min(server.lastHeartbeatMillis, dataset.lastFlipMillis);
      if ((server.heartbeat == null
              || server.heartbeat.routingRevision() < dataset.lastFlipRevision)
          && (server.isLive()
              || cluster.nowMillis - confirmedMillis <= RoutingPush.MAX_FRESH_AGE_MILLIS)) {
        return false;
      }
    }
    return true;
  }

  /** Clients get routing from servers, so the drain starts once those have the flip. */
  public boolean hasDrained(Dataset dataset) {
    if (dataset.flipAcknowledgedMillis == Timing.DISTANT_FUTURE && isFlipPropagated(dataset)) {
      dataset.flipAcknowledgedMillis = cluster.nowMillis;
    }
    return cluster.nowMillis - dataset.flipAcknowledgedMillis
        >= cluster.settings.drainTime().toMillis();
  }

  /** Returns whether most servers of a zone may still serve a version from before a drop. */
  private boolean mayServeDroppedVersion(Dataset dataset) {
    long maxLeaseMillis = cluster.earlierLeases.getMaxLeaseMillis();
    Predicate<Server> isStale =
        server ->
            dataset.getTables().stream()
                .anyMatch(table ->
                    !table.isDropped()
                        && table
                            .getLastDrop()
                            .isPending(server, cluster.nowMillis, maxLeaseMillis));
    return ServerQuorum.hasZoneMajority(
        Announcements.listCountedServers(cluster, isStale), server -> server.zone.name, isStale);
  }

  private void retireVersion(DatasetVersion version, DatasetVersion newest) {
    version.markRetired();
    removeSurplusVersions(newest);
    if (newest.hasExplicitDataset() && !version.hasExplicitDataset()) {
      // The next routing names the table's dataset, and DatasetJoins waits until servers have it.
      newest.getDataset().recordFlip(cluster.nowMillis, cluster.revision + 1);
    }
    cluster.events.addInfo("Retired %s", version);
  }

  private @Nullable String describeUnreachableZones() {
    List<String> zones =
        cluster.fleet.getZones().stream()
            .filter(zone -> !zone.isReachable)
            .map(zone -> zone.name)
            .toList();
    return zones.isEmpty()
        ? null
        : "zone %s was unreachable; if it is still running, it serves its previous version until it reconnects or the swap deadline passes"
            .formatted(String.join(", ", zones));
  }

  /**
   * Keeps the newest retained version with other data in the same tables, preferring a default
   * rollback target.
   */
  private static void removeSurplusVersions(DatasetVersion newest) {
    Map<String, Long> contentIds = newest.getContentIds();
    List<DatasetVersion> surplus =
        new ArrayList<>(newest.getDataset().getVersionsInState(VersionState.RETAINED));
    surplus.stream()
        .filter(version ->
            !version.getContentIds().equals(contentIds)
                && version.getContentIds().keySet().equals(contentIds.keySet()))
        .max(
            Comparator.<DatasetVersion, Boolean>comparing(
                    version -> !version.hasFlag(Flag.ABANDONED))
                .thenComparing(DatasetVersion::isVerified)
                .thenComparingLong(version -> version.number))
        .ifPresent(surplus::remove);
    surplus.forEach(DatasetVersion::evictFiles);
  }
}

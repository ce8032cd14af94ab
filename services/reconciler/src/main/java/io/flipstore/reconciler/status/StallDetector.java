package io.flipstore.reconciler.status;

import io.flipstore.adminapi.status.SwapBlocker;
import io.flipstore.adminapi.status.SwapStall;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.rollout.Coverage;
import io.flipstore.reconciler.rollout.DatasetVersion;
import io.flipstore.reconciler.rollout.DownloadPhase;
import io.flipstore.reconciler.rollout.LeaseIssuer;
import io.flipstore.reconciler.rollout.Rollout;
import io.flipstore.reconciler.rollout.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the swaps that wait for a zone in which nothing advances. It changes nothing. */
final class StallDetector {
  private final Cluster cluster;

  StallDetector(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * {@code version} is pending, and {@code blockers} is the result of {@link
   * SwapProgress#getBlockers}.
   */
  @Nullable SwapStall findStall(
      DatasetVersion version, long publishedAtMillis, List<SwapBlocker> blockers) {
    // Longer than the gap between two transfer turns.
    long timeoutMillis =
        cluster.timing.serverTimeoutMillis
            + Timing.getTurnOverheadMillis(cluster.getRoundTripMillis());
    long observedMillis =
        Math.min(
            cluster.clock.getEpochMillis() - publishedAtMillis,
            cluster.nowMillis - cluster.termStartMillis);
    List<Zone> zones =
        cluster.fleet.getActiveZones().stream()
            .filter(zone -> observedMillis > timeoutMillis && isAwaited(version, zone))
            .filter(zone ->
                cluster.nowMillis - zone.lastDownloadMillis > timeoutMillis
                    || hasOnlyFailedDownloads(version, zone))
            .toList();
    if (zones.isEmpty()) {
      return null;
    }
    SwapStall.Action action = predictAction(version, zones);
    long expiryMillis = LeaseIssuer.estimateSwapExpiryMillis(version);
    // A zone also flips once every lease that it can hold has ended.
    long leaseEndMillis =
        zones.stream().mapToLong(zone -> zone.lastHeartbeatMillis).max().orElseThrow()
            + cluster.timing.leaseMillis;
    long actionMillis =
        action == SwapStall.Action.FORCED_FLIP
            ? Math.min(leaseEndMillis, expiryMillis - cluster.timing.flipMarginMillis)
            : expiryMillis - cluster.timing.rollbackMarginMillis;
    return new SwapStall(
        describeStall(zones, blockers), action, Math.max(0, actionMillis - cluster.nowMillis));
  }

  /** Returns whether the swap cannot finish until {@code zone} has more partitions. */
  private boolean isAwaited(DatasetVersion version, Zone zone) {
    List<Version> current = version.getDataset().getActiveVersions(zone);
    return !version.isActiveIn(zone)
        && (!current.isEmpty() || blocksFirstFlip(zone))
        && Rollout.mayBeServing(
            cluster, current.isEmpty() ? version.getTableVersions() : current, zone)
        && !version.getTableVersions().stream()
            .allMatch(table -> new Coverage(cluster, table, zone).isComplete());
  }

  private boolean blocksFirstFlip(Zone zone) {
    return zone.isReachable
        || cluster.fleet.getActiveZones().stream().noneMatch(other -> other.isReachable);
  }

  /** Finds a stall while the zone downloads other builds. */
  private boolean hasOnlyFailedDownloads(DatasetVersion version, Zone zone) {
    List<Allocation> unfinished =
        version.getTableVersions().stream()
            .flatMap(table -> cluster.getPlacement(table).getAllocations().stream())
            .filter(allocation ->
                allocation.server.zone.equals(zone) && SwapProgress.isUnfinished(allocation))
            .toList();
    return !unfinished.isEmpty()
        && unfinished.stream()
            .allMatch(allocation ->
                !allocation.server.isLive() || allocation.server.progress.isStalled());
  }

  private SwapStall.Action predictAction(DatasetVersion version, List<Zone> zones) {
    if (version.wasActivated() || zones.stream().noneMatch(this::blocksFirstFlip)) {
      return SwapStall.Action.FORCED_FLIP;
    }
    if (version.getDataset().findNewest(VersionState.ACTIVE) == null) {
      return SwapStall.Action.REJECTION;
    }
    return DownloadPhase.isRolledBackAtDeadline(version)
        ? SwapStall.Action.AUTOMATIC_ROLLBACK
        : SwapStall.Action.FORCED_FLIP;
  }

  private String describeStall(List<Zone> zones, List<SwapBlocker> blockers) {
    List<String> reasons = new ArrayList<>();
    zones.stream()
        .filter(zone -> !zone.isReachable)
        .forEach(zone -> reasons.add("zone " + zone.name + " is unreachable"));
    List<String> idleZones =
        zones.stream().filter(zone -> zone.isReachable).map(zone -> zone.name).toList();
    if (!idleZones.isEmpty()) {
      String cause =
          cluster.bucketProblem != null
              ? " (the blob store is unavailable)"
              : blockers.stream()
                  .filter(blocker -> blocker.isFaulty() && idleZones.contains(blocker.zone()))
                  .map(blocker -> " (server " + blocker.serverId() + ": " + blocker.reason() + ")")
                  .findFirst()
                  .orElse("");
      reasons.add("no download progress in zone " + String.join(", ", idleZones) + cause);
    }
    return String.join("; ", reasons);
  }
}

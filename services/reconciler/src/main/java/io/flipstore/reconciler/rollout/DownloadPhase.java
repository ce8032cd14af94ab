package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import io.flipstore.reconciler.status.SwapProgress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a staging version gets its first flip, and what happens if it is not ready in time.
 */
public final class DownloadPhase {
  private final Cluster cluster;
  private final Rollout rollout;
  private final Rollbacks rollbacks;
  private final SwapProgress progress;

  public DownloadPhase(
      Cluster cluster, Rollout rollout, Rollbacks rollbacks, SwapProgress progress) {
    this.cluster = cluster;
    this.rollout = rollout;
    this.rollbacks = rollbacks;
    this.progress = progress;
  }

  public void advanceVersion(DatasetVersion version) {

    DatasetVersion live = version.getDataset().findNewest(VersionState.ACTIVE);
    long remainingMillis =
        (live == null ? version.initialDeadlineMillis : live.expiry.getSafeMillis())
            - cluster.nowMillis;
    // A rollback answers an incident, so it waits neither for second copies nor for other zones.
    boolean mayWaitForCopies =
        !version.isRollback() && remainingMillis > cluster.timing.downloadMarginMillis;
    if (mayWaitForCopies
        && getReachableZones()
            .anyMatch(zone ->
                Coverage.streamTables(cluster, version, zone).anyMatch(Coverage::isGrowing))) {
      return;
    }
    Zone firstZone =
        getReachableZones()
            .filter(zone -> rollout.isCovered(version, zone))
            .findFirst()
            .orElse(null);
    if (firstZone != null
        && (version.isRollback()
            || getReachableZones().noneMatch(zone -> isBlocking(zone, version)))) {
      if (remainingMillis > cluster.timing.downloadMarginMillis
          && CacheWarmUp.delaysFlip(cluster, version, firstZone)) {
        return;
      }
      Collection<Zone> zones = live == null ? cluster.fleet.getZones() : List.of(firstZone);
      zones.forEach(zone -> rollout.flipZone(version, zone));
    } else if (remainingMillis <= cluster.timing.rollbackMarginMillis) {
      handleDeadline(version, live, remainingMillis);
    }
  }

  /**
   * Returns whether the live builds are published again if {@code version} is not staged in time.
   */
  public static boolean isRolledBackAtDeadline(DatasetVersion version) {
    return version.kind != VersionKind.AUTOMATIC_ROLLBACK
        && getChangedVersions(version).findAny().isPresent()
        && !prefersErrorsToStaleData(version);
  }

  /** Returns whether the policy of every table that the publish named prefers errors. */
  static boolean prefersErrorsToStaleData(DatasetVersion version) {
    return version.getTableVersions().stream()
        .allMatch(named ->
            named.publication.isCarried() || named.table.getPolicy().prefersErrorsToStaleData());
  }

  /** Allows servers to send clients to {@code version} once every new file has been verified. */
  public void recordIfFullyDownloaded(DatasetVersion version) {
    if (!version.hasFlag(Flag.FULLY_STAGED)
        && getChangedVersions(version)
            .allMatch(changed ->
                Coverage.hasEveryPartition(
                    cluster.getPlacement(changed), cluster.fleet.getZones()))) {
      version.addFlag(Flag.FULLY_STAGED);
    }
  }

  /** Returns the tables' versions whose builds are not live yet. */
  private static Stream<Version> getChangedVersions(DatasetVersion version) {
    List<BuildId> liveBuilds =
        version.getDataset().getLiveVersions().stream().map(live -> live.buildId).toList();
    return version.getTableVersions().stream().filter(next -> !liveBuilds.contains(next.buildId));
  }

  private boolean isBlocking(Zone zone, DatasetVersion version) {
    List<Version> current = version.getDataset().getActiveVersions(zone);
    return Rollout.mayBeServing(
            cluster, current.isEmpty() ? version.getTableVersions() : current, zone)
        && !rollout.isCovered(version, zone);
  }

  private void handleDeadline(
      DatasetVersion version, @Nullable DatasetVersion live, long remainingMillis) {
    Dataset dataset = version.getDataset();
    if (live == null) {
      String reason = describeFailure(version);
      version.abortSwap(SwapOutcome.REJECTED, reason, cluster.clock.getEpochMillis());
      cluster.events.addWarning("Rejected %s: %s", version, reason);
    } else if (isRolledBackAtDeadline(version)) {
      rollbacks.rollBackAutomatically(dataset.getLiveVersions(), describeFailure(version));
    } else if (remainingMillis <= cluster.timing.flipMarginMillis) {
      // Without leases on the live version, a partly covered successor is all that can be served.
      getReachableZones()
          .filter(zone -> rollout.isExpiring(live) || !mayHoldLeases(dataset, zone))
          .max(
              Comparator.comparingInt(zone ->
                  Coverage.streamTables(cluster, version, zone)
                      .mapToInt(Coverage::countCoveredPartitions)
                      .sum()))
          .ifPresent(zone -> rollout.flipZone(version, zone));
    }
  }

  /** A server that this leader cannot hear may still answer under a lease from an earlier one. */
  private static boolean mayHoldLeases(Dataset dataset, Zone zone) {
    return dataset.getActiveVersions(zone).stream()
        .anyMatch(current ->
            zone.getServers().stream()
                .anyMatch(server ->
                    (!server.isLive() || server.hasLease(current))
                        && server.allocations.findAllocation(current.buildId) != null));
  }

  private String describeFailure(DatasetVersion version) {
    boolean isDeadlineUnknown =
        LeaseIssuer.estimateSwapExpiryMillis(version) - cluster.nowMillis
            > cluster.timing.downloadMarginMillis;
    String cause =
        isDeadlineUnknown
            ? "it was not staged when a new leader found no lease that proves time is left before its deadline"
            : "it was not staged before its deadline";
    return cause + " (" + progress.describeWait(version) + ")";
  }

  private Stream<Zone> getReachableZones() {
    return cluster.fleet.getZones().stream().filter(zone -> zone.isReachable);
  }
}
